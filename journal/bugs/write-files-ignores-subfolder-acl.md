# write-files-ignores-subfolder-acl

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A new file in a subfolder got the default ACL and the group of the top folder, so users whom the
  subfolder shuts out could read it.
- **Cause:** Bodies inherit from their staging folder, and only the permission bits were taken from the real one.
- **Fix:** If a file that is made in the real folder has another group, or either has an ACL, the body gets that file's group
  and ACL before it is acknowledged.
- **Test:** `a_new_file_has_the_group_and_the_acl_that_its_own_folder_gives` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** Two calls more for each new file, and about eight where there are ACLs. Speed not measured.
