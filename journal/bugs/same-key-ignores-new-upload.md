# same-key-ignores-new-upload

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** `submit --key` with changed sources gives the earlier run, and `--download` then fetches the old build,
  with exit 0.
- **Likely cause.** `Submission::digest` (crates/service/src/model.rs) leaves out the upload.
- **Elsewhere.** changed secrets, in the same function.
- **Tried.** Nothing yet.
- **A fix to try.** compare the upload's content, without times and without that run's own downloaded outputs.
  key-refuses-same-command must still pass.
- **Mind.** this undoes the fix of `key-refuses-same-command`, and a retry from a fresh checkout must still get its run
  (`forgotten-run-fails-on-fresh-checkout`). With `--upload .`, `.git` differs between checkouts, so leave it out of the
  comparison too.
- **Test.** `checks/open-bugs/tests/same-key-ignores-new-upload`, which is expected to fail.
