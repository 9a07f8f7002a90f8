# rival-in-swapped-folder-missed

Status: open
Class: A
Group: 22
Summary: On a disk where a rename isn't a change, a rival that staged its file before this run began is missed if the output's folder has also been swapped, or if the disk doesn't keep its inode numbers (from reading).

- **Found by** a model, as what the fix of [unlabelled-disk-hides-rival](unlabelled-disk-hides-rival.md) left.
- **Cause.** Nothing tells such a file from one that came with the folder.
- **Tried.** Notes in the staging area were weighed. Two runs' areas needn't be in one place, and a rival that has succeeded has removed its own.
- **Test.** None yet.
