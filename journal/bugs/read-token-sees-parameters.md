# read-token-sees-parameters

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A refused resume put a whole `offshoot run` line, with every parameter, in the run's message, where a
  read token saw it.
- **Cause:** `resume` added its advice to the outcome's message, also for a served root.
- **Fix:** The advice is added last, only to what an unserved `resume` prints.
- **Test:** `a_refused_resume_shows_no_parameter_in_the_runs_message_events_or_stderr`
  (crates/cli/tests/service/repeats.rs).
- **Cost:** Messages that earlier releases stored keep the line until their runs expire.
