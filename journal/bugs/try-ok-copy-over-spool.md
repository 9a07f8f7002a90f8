# try-ok-copy-over-spool

Status: fixed

- **Found by:** a model, as a tester of earlier fixes. A model worked on the fix.
- **How it showed:** A `try` that saved and tested a build larger than `--spool` ended as `over_limit`, if its `ok` started a command.
- **Cause:** Since [default-try-ok-before-output](default-try-ok-before-output.md) that `ok` needs a copy of the build, and a needed copy counted
  against the quota until it was whole.
- **Fix:** It takes room beside the quota from its start, as a spare one does, unless its stream may never end.
- **Test:** `a_build_that_is_saved_and_tested_before_an_ok_may_be_larger_than_the_spool` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** Only the state folder's disk limits such a copy. With `7c2986b` this program made none.
