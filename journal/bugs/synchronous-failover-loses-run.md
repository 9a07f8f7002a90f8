# synchronous-failover-loses-run

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** With synchronous replication, which the manual advises against this loss, a fail-over still loses an
  accepted run.
- **Likely cause.** crates/service/src/queue/mod.rs:262-263 answers a repeated key, here the client's own hidden one, from a
  plain read. After a restart PostgreSQL shows commits that no standby has.
- **Elsewhere.** a repeated cancel or resume that finds its row already changed. A cancelled wait for the standby gives only
  a warning, which database/postgres.rs:131-135 drops.
- **Tried.** Nothing yet.
- **A fix to try.** answer a repeat only after a commit that writes something, which waits for the standby. Take that warning
  for an unknown outcome.
- **Test.** `checks/open-bugs/tests/synchronous-failover-loses-run`, which is expected to fail.
