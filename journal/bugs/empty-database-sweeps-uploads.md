# empty-database-sweeps-uploads

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A replica starts once against an empty database with the usual `--state`: its supervisor restarts it
  between `CREATE DATABASE` and the restore, or its URL has a wrong name. A run has waited over six hours for an approval.
  The case back-dates the objects in MinIO. The result: its upload was deleted from the bucket within seconds of that start.
  It ends `invalid`, "cannot unpack the upload: entity not found", although it had begun.
- **Cause.** At 0.3.0: crates/service/src/queue/uploads.rs:224-231 sweeps at once, and trusts any database. opening.rs:63
  ties a bucket to a database, but nothing ties the database to the bucket.
- **Fix.** The prefix names its database, and another is refused. Replicas note each accepted run's parts in the bucket, and
  the sweep spares those of runs that the database lacks.
- **Test.** `checks/cases/empty-database-sweeps-uploads`.
- **Cost.** Not measured.
