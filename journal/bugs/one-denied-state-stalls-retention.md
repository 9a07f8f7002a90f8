# one-denied-state-stalls-retention

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** The store answers 403 for one expired run's state, as under a bucket policy for that prefix. The result:
  7 are, and 22 keep their logs for as long as the refusal lasts.
- **Cause.** At 0.3.0: crates/service/src/queue/retention.rs:60 stops at the first error and drops the removals under way, so
  none is ever cleared. Each round begins with the same rows.
- **Fix.** Removals go in random order, and a round ends only after eight failures in a row.
- **Test.** `checks/cases/one-denied-state-stalls-retention`.
- **Cost.** Not measured.
