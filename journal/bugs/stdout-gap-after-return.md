# stdout-gap-after-return

Status: fixed

Found by a model, testing operations.

**How it showed.** A run that another service carried on for a while, and that is then resumed at its first, has a hole
in the middle of its `stdout` there, with exit 0.

**Cause.** A served `stdout` that ended before the offset was just appended to.

**Fix.** The service starts the file afresh before it queues the run, so that no follower sees it change, and keeps the
old part beside it. A root that still finds a gap refuses.

`submit --resume --wait` learns of that from a new header, `Offshoot-First-Offset`. The case's control expected that
command to print the earlier turns too, which [it no longer does](resume-wait-repeats-stdout.md), so the case was replaced
by one that reads the whole of `GET /stdout`.

**Test.** `stdout_has_no_gap_when_a_run_comes_back_from_another_service`, in `crates/cli/tests/service/restoring.rs`.

**Cost.** Resuming such a run fetches its state once more.
