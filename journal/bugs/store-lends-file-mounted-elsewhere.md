# store-lends-file-mounted-elsewhere

Status: open
Part: 1

**Found by** a model, fixing `store-lends-folder-in-use`.

**How it showed.** A container that outlives its command, and has one of that command's input files mounted by itself,
can overwrite that input of a later run.

**Cause.** A file keeps its inode from run to run. A mount of it in another namespace moves no time, and isn't an
opening.

**Fix.** None yet. A copy of every file for each command would end it, and most of the store's gain with it.

**Test.** `checks/open-bugs/tests/store-lends-file-mounted-elsewhere`.
