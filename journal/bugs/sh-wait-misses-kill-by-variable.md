# sh-wait-misses-kill-by-variable

Status: open
Part: 3
Summary: A script stops its own job with `$KILL $!`, where that is `/bin/kill`, or with `env -u NAME kill`. The `wait` that follows fails the step. Write `wait $job || true`.

- **Found by** a model, testing the fix of sh-wait-misses-trapped-kill.
- **How it showed.** A script stops its own job with `$KILL $!`, where that is `/bin/kill`, or with `env -u NAME kill`. The
  `wait` that follows fails the step. Write `wait $job || true`.
- **Promise.** CMD-1.
- **Likely cause.** `is_sender` in `crates/commands/src/script/jobs.rs` knows neither variables nor options' values.
- **Test.** `checks/open-bugs/tests/sh-wait-misses-kill-by-variable`, which is expected to fail.
