# lost-replica-keeps-write-lock

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A replica's machine is lost between two packets of a statement. PostgreSQL waits for the rest under no
  time-out, with the writers' lock held, so no other replica can accept, start, cancel or end a run.
- **Likely cause.** crates/service/src/queue/database/postgres.rs:25,113. `idle_in_transaction_session_timeout` runs only
  after a Sync, and `statement_timeout` doesn't end a wait for the client.
- **Elsewhere.** a server that is blocked in sending a large answer to such a replica (not tried).
- **Tried.** Nothing yet.
- **A fix to try.** set `transaction_timeout` where the server has it, and `tcp_user_timeout` and keepalives. Or let a
  waiting replica end the backend of a holder whose heartbeat has expired.
- **Mind.** PostgreSQL 15 has no `transaction_timeout`, and a proxy's kernel answers keepalives. Only ending the holder's
  backend passes.
- **Test.** `checks/open-bugs/tests/lost-replica-keeps-write-lock`, which is expected to fail.
