# s3-busy-root-not-taken-over

Status: fixed

Found by a model, testing connectors.

**How it showed.** `resume` gave up on a live root that synced all the time.

**Cause.** A refused fence took two round trips and moved on by one number, while the live root took a number in one.

**Fix.** After four of the live root's objects in a row, it tries 16 numbers at once. The live root stops at the first
fence that it meets.

**Test.** `a_root_that_takes_a_number_with_every_request_is_overtaken`, in `crates/cli/tests/runs/transfers/stores.rs`.

**Cost.** Up to 15 more fences stay in the bucket. If two roots take over from a busy one in the same moment, the later
can fence the earlier before it has asked whether it may.
