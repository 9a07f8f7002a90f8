# sh-wait-misses-trapped-kill

Status: open
Part: 3

- **Found by** a model, testing the fix of sh-wait-fails-stopped-job.
- **How it showed.** A script stops its own job with `/bin/kill` or `command kill` in a `trap` or `eval`, or with a form such as
  `command -p kill`, `"/bin/kill"` or `env A=1 kill`. The `wait` that follows fails the step. Write `wait $job || true`.
- **Promise.** CMD-1, and `docs/commands.md` on what `wait` excuses.
- **Likely cause.** `is_sender` in `crates/commands/src/script/jobs.rs` knows no quotes, options or assignments. Plain text of a
  `trap` or `eval` isn't scanned (`simple_command` in `scan.rs`).
- **Test.** `checks/open-bugs/tests/sh-wait-misses-trapped-kill`, which is expected to fail.
