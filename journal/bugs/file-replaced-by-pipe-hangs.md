# file-replaced-by-pipe-hangs

Status: fixed

- **How it showed.** A file that `read_files` had listed was replaced by a named pipe before it was read. The run waited to open it until it was cancelled.
- **Fix.** It is looked at before it is opened, and the run fails as for any other change. For one that comes between those calls, see [pipe-swap-hangs-read](pipe-swap-hangs-read.md).
- **Test.** `a_local_file_that_is_changed_or_replaced_after_its_listing_fails_the_run`.
