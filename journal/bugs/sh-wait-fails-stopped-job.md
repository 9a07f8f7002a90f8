# sh-wait-fails-stopped-job

Status: open
Part: 3

- **Found by** a model, testing the fixes of `sh`.
- **How it showed.** A script stops its own job with `pkill -e`, `pkill -f -9`, `xargs -a FILE kill`, `command kill` or
  `/bin/kill`. The `wait` that follows fails the step, unlike in 0.3.0.
- **Promise.** CMD-1.
- **Likely cause.** `EXCUSE` and `SENDERS` in `crates/commands/src/script/jobs.rs` pass `pgrep` options that only `pkill` takes,
  don't know which options of `xargs` have values, and are functions, which the other forms go past.
- **Test.** `checks/open-bugs/tests/sh-wait-fails-stopped-job`, which is expected to fail.
