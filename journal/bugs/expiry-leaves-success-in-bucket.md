# expiry-leaves-success-in-bucket

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A run succeeds with `--state s3://`, with or without replicas, and expires. No fault. The result: its
  log, `stdout`, `stderr`, events and the packs with all its outputs stay for good.
- **Cause.** At 0.3.0: crates/service/src/queue/expiry.rs:75 drops the term of a run that succeeded, and retention.rs:134-139
  removes reports only with a term.
- **Fix.** An expired run keeps its term whatever its ending, so its reports are removed.
- **Test.** `checks/cases/expiry-leaves-success-in-bucket`.
- **Cost.** Not measured.
