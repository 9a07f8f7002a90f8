# s3-two-runs-both-die

Status: fixed

Found by a model, testing connectors.

**How it showed.** A job that was started twice at once with one `s3://` state had both runs fail.

**Cause.** The second root saw a fence and no journal, took the first for dead, and fenced it although its journal had
come meanwhile.

**Fix.** On that path it looks for the journal before each number that it tries.

**Test.** `a_second_run_does_not_fence_one_that_begins_while_it_looks`, in `crates/cli/tests/runs/transfers/stores.rs`.

**Cost.** None.
