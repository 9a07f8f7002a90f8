# queued-run-escapes-isolation

Status: fixed

- **Found by:** a model.
- **How it showed:** A service with --isolate accepts a run, and is restarted without that option while the run is queued. It
  runs that team's program as root with no sandbox. A run that had begun is refused, and a replica doesn't start.
- **Cause:** Only replicas kept the setting, and a run was marked as isolated only by its first root.
- **Fix:** SQLite keeps the setting too. A start without the option is refused while a run is unfinished, also for a move to
  replicas.
- **Test:** `checks/cases/queued-run-escapes-isolation`.
- **Cost:** To turn isolation off, its runs must first end or be cancelled.
