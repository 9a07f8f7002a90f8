# lost-home-blocks-group

Status: open
Part: 2
Summary: A group's run waits for an approval as its service moves to replicas, and that machine is then lost. A cancel is confirmed, but the run stays `running`, and no later run of its group starts, even with `--supersede`.

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A group's run waits for an approval as its service moves to replicas, and that machine is then lost. A cancel is confirmed, but the run stays `running`, and no later run of its group starts, even with `--supersede`.
- **Promise.** No machine's loss stops the service (docs/service.md, REPL-1), and a cancel ends a run (REPL-4, SVC-13). The manual gives no way to give such a run up.
- **Likely cause.** `dequeue` and `IS_ORPHAN` in crates/service/src/queue/rows.rs leave a run with a `home` to that replica alone, even to be cancelled. It was watched for 75 s. 0.3.0 was not tried.
- **Test.** checks/open-bugs/tests/lost-home-blocks-group, which is expected to fail.
