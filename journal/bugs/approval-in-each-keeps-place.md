# approval-in-each-keeps-place

Status: fixed

Found by a model, testing approvals with other features.

**How it showed.** A service's run whose approvals were inside an `each` stayed `running`, with its engines and its place, until they were answered.

**Cause.** An `each` counts as working while it has items, so the run never looked idle.

**Fix.** Its items' own steps decide, as in the progress panel. A status that is cut short at its thousand steps never counts as idle.

**Test.** `a_run_waits_for_each_items_approval_and_the_command_that_it_prints_gives_no_other`, in `crates/cli/tests/service/approvals.rs`.

**Cost.** A step that waits for a pool's slot still keeps the root, since the status doesn't tell that from a wait which ends by itself.
