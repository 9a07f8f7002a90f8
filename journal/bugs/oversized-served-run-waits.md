# oversized-served-run-waits

Status: fixed

- **Found by** a model.
- **How it showed.** A served run needs more scratch room than the whole disk has. Since the disk is over half full, the run
  never ends, and keeps its place from a small run behind it.
- **Cause.** A run was given up only if its end left most of the disk free.
- **Fix.** The wait has the run's `--deadline`. It keeps its place until then. See [the rule](../rule-deadlines.md).
- **Test.** `a_run_that_never_fits_beside_other_files_ends_at_its_deadline`, in `crates/cli/tests/service/interruptions.rs`.
