# A stray line became part of the password

**Found by** an independent tester (a model), on an operator's routines.

**How it showed.** The last step of a change commented the `also:` line out. Within a second every node refused the password in use. An indented or capitalized `also:` did the same.

**Cause.** A password may span lines, and only the exact bytes `also:` at a line's start ended it.

**Fix.** A file with a comment or a misplaced `also:` is refused with the line's number, at a start too. A running node also refuses a line that would join a password in use. Allowing only one line would be simpler, but would shut out clusters whose secret is wrapped base64.

**Cost.** A secret that contains `also:`, or has several lines of which one begins with `#`, must be changed before the upgrade. A node that starts on two plain lines still takes them for one password.

**Test.** `ChangedFiles.AStrayLineBesideAPasswordIsRefusedByItsNumber`.
