# restored-folder-undoes-cancel

Status: open
Part: 1

- **Found by** a model, testing backups of a service that has its state in a bucket.
- **How it showed.** A service has `--state s3://` and no replicas. A run is cancelled before it deploys, and the data folder is
  then restored from a backup that has it as queued. The service resumes it unasked and its `once` command deploys, though the
  bucket has its ending as `cancelled`. With local state that takes `--again`.
- **Promise.** SVC-5, SVC-14.
- **Likely cause.** `Supervisor::run` in `crates/service/src/queue/supervisor/mod.rs` reads the ending of a later term
  (`inherit`) only with replicas. Without them, `start` only asks `holds_run` and resumes, and the state in the bucket is no
  copy.
- **Test.** `checks/open-bugs/tests/restored-folder-undoes-cancel`, which is expected to fail.
