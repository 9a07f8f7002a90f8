# reuse-takes-replaced-result

Status: fixed

- **Found by** a model, checking a record of outside effects over lines of runs with `--reuse`. Another model made it repeat.
- **How it showed.** A run installed version A, and one that reused it installed B. A third, which reused that, was given A
  again. It took the first run's result and exited with 0, while B stayed installed.
- **Cause.** A step took its result from any run in the line, though a later run had done the step again.
- **Fix.** A run that reuses another notes each step that it starts, so one that was killed half-way counts too. A step takes
  no result of its own from before such a note, or from before a run whose notes have a gap.
- **Test.** `a_result_is_not_taken_once_a_later_run_has_started_its_step_again`, in `crates/cli/tests/runs/contract/reuse.rs`.
- **Cost.** Undoing a change runs its step again. One more short note for each command. Speed not measured.
