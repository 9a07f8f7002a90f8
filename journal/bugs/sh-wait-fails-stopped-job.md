# sh-wait-fails-stopped-job

Status: fixed

- **Found by** a model, testing the fixes of `sh`.
- **How it showed.** A script stops its own job with `pkill -e`, `pkill -f -9`, `xargs -a FILE kill`, `command kill` or
  `/bin/kill`. The `wait` that follows fails the step, unlike in 0.3.0.
- **Cause.** `pgrep` was given options that only `pkill` takes, the values of `xargs`'s options were taken for its program, and
  `command` or a path went past the functions that note a signal.
- **Fix.** Those options are parsed. The scanner finds a sender behind `command`, `builtin`, `env`, `sudo` or a path, and has it
  noted too.
- **Test.** `a_signal_excuses_only_the_job_that_the_script_sent_it_to`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
