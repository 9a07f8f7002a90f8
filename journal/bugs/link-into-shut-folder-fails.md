# link-into-shut-folder-fails

Status: open
Class: C
Group: 21
Summary: Without root, a hard link from `untar` fails the run if the file that it names is in a folder which its owner can't enter. The message says that the file is missing. After a sort, the link becomes a copy instead.

- **Found by** a model, in `write_files` and in a command's folder, with modes 0 and 600. 0.5.0 does the same.
- **Cause.** `Folders` (crates/filetree/src/folders.rs) shuts a folder when it is left, so `real_place` can't reach the first name.
- **A fix to try.** Open the way for that one link, and note it so that a resume shuts it again.
- **Test.** `checks/open-bugs/tests/link-into-shut-folder-fails`, which is expected to fail.
