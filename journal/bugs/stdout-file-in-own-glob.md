# stdout-file-in-own-glob

Status: fixed

- **Found by:** a model, testing plain use.
- **How it showed:** `read_files("*") | tar() | stdout()` with `> out.tar` in that folder packed a part of the archive itself,
  with exit 0.
- **Cause:** The file behind standard output was compared only with what the run writes.
- **Fix:** A run that has a `stdout` fails if it reads or lists that file, whichever starts first.
- **Test:** `a_run_does_not_read_the_file_that_it_prints_to` (crates/cli/tests/runs/saving/redirecting.rs).
- **Cost:** A glob that lists the file fails even if a `filter` drops it, as with `write`. Stored runs of earlier releases are
  spared.
