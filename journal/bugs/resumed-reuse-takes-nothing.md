# resumed-reuse-takes-nothing

Status: fixed

- **Found by** the history check.
- **How it showed.** Once a root of a run with `--reuse` had been killed, `resume` ran every remaining command again.
- **Cause.** A step may take a result only if it hasn't started in this run, and no other step has that result. Notes weren't
  synced, so [after a kill](reuse-trusts-killed-root.md) neither was known.
- **Fix.** A step that could take a result starts only after the root has turned it down. So the root syncs each verdict, hit or miss,
  before it gives it, and the next root goes by those. Simply asking again was rejected: a miss can turn into a hit, as when the
  earlier state couldn't be read for a while, and two equal items could then also share one result.
- **Tests.** `a_run_goes_on_reusing_after_its_own_root_was_killed`, in `crates/cli/tests/runs/contract/reuse.rs`, the tests of verdicts in
  `crates/cache/src/notes.rs`, and `unchanged_work_is_reused` in `checks/history`.
- **Cost.** A sync for each look-up, shared by those that wait together, and only with `--reuse`. If it fails, so does the run.
  Nothing more is taken where verdicts may be missing: in damaged notes, in a copy of a killed root's state, and after a root on
  another machine.
