# stuck-credential-process-hangs-run

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A `credential_process` that hangs when it is run again stalls every request for ever, though the keys in
  hand are good for hours. Needs minio.
- **Likely cause.** crates/s3/src/renewal.rs:67-73 renews inside a request, under the lock that every request needs, and
  profile.rs:57 has no time limit.
- **Elsewhere.** one that is merely slow costs an `s3://` state its lease, or an orchestrator its lead, once a minute.
- **Tried.** Nothing yet.
- **A fix to try.** renew in the background while the keys are good, with a time limit.
- **Test.** `checks/open-bugs/tests/stuck-credential-process-hangs-run`, which is expected to fail.
