# cleanup-empties-mounted-folder

Status: fixed

- **Found by:** a model, testing with public reports of similar faults. A model worked on the fix.
- **How it showed:** A step timed out between `mount --bind` and `umount`. Removing its working folder emptied the mounted
  one, and changed its mode.
- **Cause:** `remove_tree`, and the bare `remove_dir_all` of an engine's scratch and a run's state, went into any folder.
- **Fix:** `remove_tree` tries `rmdir` first, and enters a folder only if the answer is "not empty". A mount point answers
  "busy", even for a bind mount from the same disk. Everything around it is still removed. The other two callers use it too.
- **Test:** `removing_a_tree_leaves_what_is_mounted_in_it_and_nothing_else` (crates/filetree/tests/mounts.rs).
- **Cost:** One more system call for each folder; speed not measured. The mount and the empty folders above it stay.
