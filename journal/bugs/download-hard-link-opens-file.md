# download-hard-link-opens-file

Status: fixed
Part: 1

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** Two downloaded outputs are hard links of each other, and replace files of two groups. Both get the second
  one's owner and group, so that group can read the first, and its own can't. `run` keeps each file's group.
- **Promise.** SVC-10: no downloaded file is more open than the old one. OUT-11.
- **Cause.** `Delivery::place` (crates/service/src/download.rs) links the second name to the first, and `give_mode` then passes
  the second old file's owner, group and ACL on to the shared inode. `write_files` saves a copy in that case. 0.3.0 has it too.
- **Fix.** `link_or_copy` gives an empty file the rights that a copy would get, and links only if the first name is no more open
  than that. Otherwise it saves a copy, as `write_files` does.
- **Test.** `downloaded_hard_links_keep_the_rights_of_each_file_that_they_replace` (crates/cli/tests/service/transfer.rs).
- **Cost.** Such a copy takes room of its own, and has no holes.
