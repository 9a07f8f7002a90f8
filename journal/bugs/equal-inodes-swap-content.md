# equal-inodes-swap-content

Status: fixed

- **Found by:** a model, testing with public reports of similar faults. A model worked on the fix.
- **How it showed:** On a mount over two volumes, one file was saved as a hard link to another with other bytes.
- **Cause:** Device and inode number were taken as proof of one file.
- **Fix:** Size and modification time must agree too, and for `read_files` the change time. In a command's folder the change
  time of `shared` files moves, so it is left out there.
- **Test:** `files_of_two_volumes_with_one_inode_number_keep_their_own_bytes` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** None. Speed not measured.
