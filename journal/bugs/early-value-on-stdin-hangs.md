# early-value-on-stdin-hangs

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A branch was chosen by the first line of a command that read `stdin()`. A step in it that read `stdin()`
  after another command stood still for ever.
- **Cause:** That command's output was to be stored first, which waits until the branch's condition is settled. Nothing settled that.
- **Fix:** Nothing is stored for that reason inside a graph that was started on a value which could differ.
- **Test:** `a_branch_that_an_early_value_of_the_input_chose_may_wait_for_a_command` (crates/cli/tests/runs/faults/input.rs).
- **Cost:** Such a step keeps all of its input, as in `7c2986b`.
