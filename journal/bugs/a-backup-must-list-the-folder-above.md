# A backup refused its own folder if it could not list the one above

**Found by** an independent tester (a model), on use in the field.

**How it showed.** Under a folder with mode 0711, it said "cannot create" of a folder that was there and was its own.

**Cause.** It opened the folder above for reading, in order to sync it.

**Fix.** If it cannot, it syncs the whole file system through its own folder.

**Test.** `NeedsNoRightToListTheFolderAbove`.
