# reuse-waits-for-endless-twin

Status: fixed

- **Found by** a model, testing `--reuse`.
- **How it showed.** With nothing changed, a `head` that read an endless stream never started, if an equal command elsewhere had a finite input.
- **Cause.** A step waited for the end of its input if any step had finished an equal command.
- **Fix.** It waits only for a result that it could take: its own, or that of the same step in another item, unless it ran there and left
  none. Asking only whether it had left none was rejected, since a step that is new would still hang.
- **Test.** `a_step_that_no_result_could_stand_for_does_not_wait_for_the_end_of_its_input`, in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** A step that is renamed runs again. Speed not measured.
