# stopped-service-leaves-queue-in-log

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** The service is stopped with SIGTERM. The operator copies `queue.db`, or puts a sound backup of it in its
  place. The result: the copy has 0 of 10 accepted runs, and opens without complaint. The restored file is corrupted by the
  old log: the service starts, and answers "database disk image is malformed".
- **Cause.** At 0.3.0: crates/service/src/start.rs:94 exits without closing the connection, so there is no last checkpoint.
- **Fix.** A service that stops checkpoints and empties the log, and writes nothing afterwards.
- **Test.** `checks/cases/stopped-service-leaves-queue-in-log`.
- **Cost.** Not measured.
