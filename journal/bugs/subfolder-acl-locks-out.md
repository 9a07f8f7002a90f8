# subfolder-acl-locks-out

Status: fixed

- **Found by:** a model, testing the fixes of sinks.
- **How it showed:** New files got mode 600 in a setgid subfolder with a default ACL, whose group the user wasn't in.
- **Cause:** The fix of [write-files-ignores-subfolder-acl](write-files-ignores-subfolder-acl.md) couldn't give the body that
  group, and narrowed its mode instead.
- **Fix:** The body is then copied to a file that is made in the folder.
- **Test:** `a_new_file_gets_its_folders_group_although_its_user_is_not_in_that` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** Each such file is copied and synced by itself. Speed not measured.
