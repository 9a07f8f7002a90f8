# download-hard-link-crosses-volume

Status: fixed
Part: 3

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** An output tree has a hard link into a folder that is another volume for the submitter. `run` saves a copy,
  but `--download` fails there every time, and the later files never arrive.
- **Promise.** SVC-10, and docs/service.md: the same parameters work for `run` and `submit`.
- **Cause.** `Delivery::place` (crates/service/src/download.rs) has no copy to fall back on when `hard_link` fails. A disk
  without hard links should fail alike. 0.3.0 has it too.
- **Fix.** `link_or_copy` saves a copy when the file system refuses the link.
- **Test.** `a_downloaded_hard_link_is_a_copy_on_another_volume` (crates/cli/tests/service/transfer.rs).
- **Cost.** Such a copy takes room of its own, and has no holes.
