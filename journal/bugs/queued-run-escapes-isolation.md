# queued-run-escapes-isolation

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A service with --isolate accepts a run, and is restarted without that option while the run is queued. It
  runs that team's program as root with no sandbox. A run that had begun is refused, and a replica doesn't start.
- **Likely cause.** crates/service/src/queue/opening.rs:19-26 returns for SQLite before `agree_on_isolation`, and a run is
  marked as isolated only by its first root.
- **Tried.** Nothing yet.
- **A fix to try.** keep the `isolate` setting in queue.db too, and refuse a start without the option. Carry it over in the
  move to replicas.
- **Test.** `checks/open-bugs/tests/queued-run-escapes-isolation`, which is expected to fail.
