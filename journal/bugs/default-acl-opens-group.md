# default-acl-opens-group

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** The copy of a file that an ACL shared with one user could be read by its whole group.
- **Cause:** With an ACL, the mode's group bits are the mask.
- **Fix:** The walk narrows the mode of a file or folder to what the ACL gives everyone who could fall in the group or among
  the others. Modes are in digests, so stored runs keep theirs.
- **Test:** `a_copy_of_a_file_with_an_acl_is_open_to_nobody_else` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** One more system call for each file and folder. Only POSIX ACLs on Linux are read. Speed not measured.
