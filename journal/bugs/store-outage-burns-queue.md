# store-outage-burns-queue

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** In an outage of the state's store, runs that left the queue ended as `invalid`, and one with a long
  lease as `failed`.
- **Cause:** The outage reached the service only as text in an ending like any other.
- **Fix:** The client for object storage remembers that it has given up on a passing fault, and the root saves that as its
  [cause](shutdown-runs-finally-early.md). The service waits for the store. A kind on each error was not chosen: it is lost
  in the library, and again in `Fault`.
- **Test:** `an_outage_of_the_store_fails_neither_a_run_that_starts_in_it_nor_one_with_a_long_lease`
  (crates/cli/tests/service/standbys.rs).
- **Cost:** A root that met an outage, and later fails for another cause that isn't the program's, is resumed once more.
