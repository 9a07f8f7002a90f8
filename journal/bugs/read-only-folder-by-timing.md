# read-only-folder-by-timing

Status: fixed

Found by a model, testing plain use.

**How it showed.** `write_files` fails, for a user who isn't root, on a file that comes late for a read-only folder of
the same stream; when it comes early, it succeeds.

**Cause.** A folder was opened again only if the new file's own header called it read-only.

**Fix.** The run remembers the folders that it has closed, in its journal too, opens them for any later file, and closes
them again.

**Test.** `a_late_file_gets_into_a_folder_that_the_run_has_made_read_only`, in `crates/cli/tests/runs/saving/sinks.rs`.

**Cost.** A new journal entry, `Folders`.
