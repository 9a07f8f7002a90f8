# download-drops-replaced-mode

Status: fixed

- **Found by:** a model, testing the clients.
- **How it showed:** `write` keeps the mode of a file that it replaces, but with `submit --download` a program of mode 755
  becomes 644, unless it was uploaded too.
- **Cause:** A download only ever narrowed the mode that a file had at the service.
- **Fix:** A file that is an output by itself gets the mode of the one that it replaces, as in `run`.
- **Test:** `a_downloaded_file_of_write_has_the_mode_of_the_one_that_it_replaces` (crates/cli/tests/service/downloads.rs).
- **Cost:** None.
