# An upgrade removed the library of older programs

**Found by** an independent tester (a model), on upgrades.

**How it showed.** Once the new .deb was installed, a program that was built against 0.3 no longer started: "libweir.so.0.3: cannot open shared object file".

**Cause.** One package holds the library, whose name changes with each minor release. dpkg removes the files that the new version lacks.

**Fix.** `preinst` diverts the old library's name without renaming the file, so dpkg leaves it alone. `postinst` ends the diversion. The file is never missing meanwhile. Removing the package deletes all such libraries.

**Not taken.** A package for each library would help only from 0.4 on, as the released package `weir` owns the library of 0.3.

**Cost.** Old libraries stay in `/usr/lib`, and dpkg lists no owner for them.

**Test.** `test_an_upgrade_keeps_the_library_of_older_programs_until_weir_is_removed` in `tests/test_package.py`. It gives dpkg the real new package, after a stand-in for the old one.
