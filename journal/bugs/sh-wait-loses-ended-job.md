# sh-wait-loses-ended-job

Status: fixed

- **Found by:** a model, when a test failed now and then.
- **How it showed:** `job & wait %1` gave 127 and `no such job` if the job had already ended. The test's script did so in 3 of 100 runs.
- **Cause:** `wait` looked `%` names up in `$(jobs -l)`, and bash leaves ended jobs out of that.
- **Fix:** The shell itself lists its jobs, in a file. As in plain bash, an ended job loses its `%` name once another program has run.
- **Test:** `a_signal_excuses_only_the_job_that_the_script_sent_it_to` (crates/commands/src/script/tests.rs).
- **Cost:** One small file for each shell that waits by such a name.
