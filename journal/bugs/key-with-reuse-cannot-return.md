# key-with-reuse-cannot-return

Status: open
Part: 3
Summary: A restore forgets a run and the one that it reused. The very same `submit --key --reuse` is refused with "your team has no run", and without `--reuse` as "another request".

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A restore forgets a run and the one that it reused. The very same `submit --key --reuse` is refused with "your team has no run", and without `--reuse` as "another request".
- **Promise.** After a restore, the same `--key` brings a forgotten run back under its id (docs/replicas.md, REPL-7).
- **Likely cause.** `Queue::accept` in crates/service/src/queue/mod.rs calls `check_reuse` before `choose_id` has found the key's note. 0.3.0 was not tried.
- **Test.** checks/open-bugs/tests/key-with-reuse-cannot-return, which is expected to fail.
