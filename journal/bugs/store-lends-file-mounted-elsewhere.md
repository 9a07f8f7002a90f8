# store-lends-file-mounted-elsewhere

Status: open
Part: 1
Summary: A container that outlives its command, and has one of that command's input files mounted by itself,

**Found by** a model, fixing `store-lends-folder-in-use`.

**How it showed.** A container that outlives its command, and has one of that command's input files mounted by itself,
can overwrite that input of a later run.

**Cause.** A file keeps its inode from run to run. A mount of it in another namespace moves no time, and isn't an
opening.

**Tried.** Three ways to see such a mount, outside the product, on one kernel. The time of change and a write lease show
nothing. One did: link the file into its new folder, remove the old name and folder, and inotify reports that folder's end only
if nothing holds it. It wasn't built: each command's old folders would have to be emptied before its files are lent again, and
any passing reader would look like a mount. A copy of every file for each command would end the bug too, and most of the store's
gain.

**Test.** `checks/open-bugs/tests/store-lends-file-mounted-elsewhere`.
