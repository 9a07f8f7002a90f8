# restart-spends-resumes

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A restart of the service cost a resume to each run whose root it had yet to start.
- **Cause:** Finding no live root was always counted as a death.
- **Fix:** It counts only if `root.pid` shows that one was started. That file goes once the run is due another root.
- **Test:** `a_restart_before_a_runs_root_has_started_costs_it_no_resume` (crates/cli/tests/service/interruptions.rs).
- **Cost:** A power loss that takes that file costs no resume either.
