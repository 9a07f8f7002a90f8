# sh-xargs-kill-garbles-input

Status: fixed

- **Found by** a model, testing the fix of [sh-wait-forgives-killed-job](sh-wait-forgives-killed-job.md). No release had it.
- **How it showed.** In a script that waits, `xargs -0 kill` fails, and so does the `wait` after `xargs -I % kill %`.
- **Cause.** The input went through a variable, which drops zero bytes, and the value of `-I` was taken for the command.
- **Fix.** The input goes through a file, and that value is skipped.
- **Test.** `a_signal_excuses_only_the_job_that_the_script_sent_it_to`, in `crates/commands/src/script/tests.rs`.
- **Cost.** None.
