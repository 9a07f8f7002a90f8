# sources-run-out-of-descriptors

Status: fixed

Found by a model, testing stress.

**How it showed.** Each waiting read or write keeps a descriptor, so a wide each fails with "Too many open files" and
neither waits nor is over_limit.

**Cause.** Each waiting source kept its file open, and running out of descriptors counted as a failure of the step.

**Fix.** Only 256 sources hold a descriptor, and the rest open their file for each read. Sinks still hold theirs:
running out there ends the run as `over_limit`.

**Test.** `more_sources_may_wait_than_there_are_descriptors`, in `crates/cli/tests/runs/saving/sources.rs`.

**Cost.** Beyond 256, a source whose file is removed or renamed while it is read fails.
