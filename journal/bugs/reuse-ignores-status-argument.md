# reuse-ignores-status-argument

Status: fixed

- **Found by** a model, following another's lead. `7c2986b` has it too.
- **How it showed.** A test under `if status == 0`, in a treatment that was given a migration's status, kept its old pass under
  `--reuse` though the migration ran again.
- **Cause.** A graph with no wires, as that treatment's is, was taken for one that the planner hadn't traced.
- **Fix.** It has a flag for that.
- **Test.** `a_branch_on_a_status_that_is_an_argument_waits_for_its_command`, in `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** None known.
