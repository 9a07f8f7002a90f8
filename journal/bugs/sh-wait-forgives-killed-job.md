# sh-wait-forgives-killed-job

Status: fixed

- **Found by** a model, testing the rules of `sh`.
- **How it showed.** A script starts an encoder with `&`, and then runs `wait`. The encoder is killed from outside. If the script
  also sources a file, or has `kill` anywhere in its text, the half output is saved with exit 0.
- **Cause.** A script that might have run `pkill` was forgiven any job's death by four signals.
- **Fix.** That guess is gone. `kill`, `pkill`, `killall` and `xargs kill` note the jobs that they hit.
- **Test.** `a_signal_excuses_only_the_job_that_the_script_sent_it_to`, in `crates/commands/src/script/tests.rs`.
- **Cost.** A job that is stopped in another way, as by `sudo kill`, fails a bare `wait`.
