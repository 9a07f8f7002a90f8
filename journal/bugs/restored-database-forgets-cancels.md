# restored-database-forgets-cancels

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A run is queued when the database is backed up, and is cancelled afterwards. The database is restored.
  An asynchronous fail-over should do the same. The result: it starts by itself, deploys, and is `succeeded`.
- **Cause.** At 0.3.0: crates/service/src/queue/rows.rs:345. The cancel of a run that hasn't begun is only in its row.
- **Fix.** Replicas note a cancel in the bucket before they confirm it, and look for that note before they start a run.
- **Test.** `checks/cases/restored-database-forgets-cancels`.
- **Cost.** Not measured.
