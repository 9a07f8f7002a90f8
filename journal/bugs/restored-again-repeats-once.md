# restored-again-repeats-once

Status: open
Part: 1

- **Found by** a model, testing backups of the service.
- **How it showed.** A backup is made while a run that was resumed with `--again` is still queued. The `once` command then runs
  and succeeds. After a restore, the stored `--again` starts it yet another time, unasked. The restored database of replicas
  does the same, if the root of that resume was lost.
- **Promise.** SVC-14, RES-5, REPL-3.
- **Likely cause.** The column `again` comes back with the database. `Supervisor::start` in
  `crates/service/src/queue/supervisor/mod.rs` passes it on without asking `is_copied_since(id, queued_at)`, and the name is not
  tied to the attempt that it excused.
- **Test.** `checks/open-bugs/tests/restored-again-repeats-once`, which is expected to fail.
