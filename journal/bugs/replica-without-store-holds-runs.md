# replica-without-store-holds-runs

Status: fixed

- **Found by:** a model, reading the code. A model worked on the fix.
- **How it showed:** A replica that reached the database but not the store kept its runs and claimed more. None went on,
  though other replicas were healthy.
- **Cause:** Its heartbeat said only that it reached the database.
- **Fix:** It probes the store, and sends no heartbeat once that has been silent for 15 s. If the store is away for all, no
  heartbeat is left to end the others' claims, as in an outage of the database.
- **Test:** `a_replica_that_reaches_the_database_but_not_the_store_gives_up_its_runs` (crates/cli/tests/service/replicas.rs).
- **Cost:** One GET for each replica every 2 s.
