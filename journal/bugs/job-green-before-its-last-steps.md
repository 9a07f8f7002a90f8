# job-green-before-its-last-steps

Status: fixed

- **Found by:** a model, trying pipelines against Gitea. A model worked on the fix.
- **How it showed:** A pipeline's job turned green when its commands had succeeded, though a later step of it, such as `to_int` or a
  `write`, could still fail. With `keep-going` and another failure before it, the job stayed green.
- **Cause:** No event said that a job was over, so the service counted commands against the program's text.
- **Fix:** The root says `job_finished`, once the job's steps are done, its end is committed, and no reader could have it run again.
  The counting is gone. Jobs with an `each`, an `if` or a `fail` now turn green before the run ends too.
- **Test:** `a_job_turns_green_once_all_its_steps_are_over_and_no_sooner` (crates/cli/tests/service/pipelines), the stories in
  crates/sim/tests/stories/jobs.rs, and the simulator's check of events, by which no run fails for a job that has succeeded.
- **Cost:** A job whose output is read, and isn't settled, is pending until its readers are done. The jobs of one chain on a named pool
  end together.
