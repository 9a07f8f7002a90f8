# s3-resume-revokes-slow-completion

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A root died during a slow completion, and a prompt `resume` ran the command again. The first object then
  appeared, and the run was `diverged` for good.
- **Cause:** `resume` looked for the object only once.
- **Fix:** It looks for 20 s before it revokes the commit. A completion that outlives its root by longer than that still ends
  so.
- **Test:** `a_completion_that_outlives_its_root_is_waited_for` (crates/cli/tests/runs/transfers/completions.rs).
- **Cost:** A `resume` after a lost upload waits 20 s.
