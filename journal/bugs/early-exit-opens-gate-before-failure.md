# early-exit-opens-gate-before-failure

Status: open
Part: 1
Summary: `grep -q` reads the output of two test shards, and a `once` deployment and a `write` are `after:` it. Both go ahead at the first line, although the second shard then fails the run. So they do if the input ends in a `fail`.

- **Found by** a model, testing gates.
- **How it showed.** `grep -q` reads the output of two test shards, and a `once` deployment and a `write` are `after:` it. Both go
  ahead at the first line, although the second shard then fails the run. So they do if the input ends in a `fail`.
- **Promise.** LANG-2 ("a command needs all of a fallible input"), FAIL-2.
- **Likely cause.** `Inventory::is_fallible` (crates/core/src/plan/contents.rs) and `causes` (plan/risks.rs) leave out commands,
  `fail` and an `each` with effects, since those fail the run anyway. So `must_drain` lets the reader give its status first.
- **Test.** `checks/open-bugs/tests/early-exit-opens-gate-before-failure`, which is expected to fail.
