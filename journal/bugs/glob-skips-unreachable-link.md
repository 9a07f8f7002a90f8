# glob-skips-unreachable-link

Status: fixed

- **Found by:** a model, testing globs. A model worked on the fix.
- **How it showed:** `logs/*/a.log` passed over a linked folder whose target couldn't be looked at.
- **Cause:** Any error of `stat` meant "not a folder".
- **Fix:** Only a missing target, or a loop, does. Any other link is entered, which fails by its name. Stored runs keep their
  listing.
- **Test:** `a_linked_folder_that_cannot_be_reached_fails_the_glob` (crates/cli/tests/runs/meanings/sources.rs).
- **Cost:** A new refusal, which spares stored runs.
