# other-replica-expires-moved-output

Status: fixed

- **Found by:** a model, testing retention after a move to replicas.
- **How it showed:** A run has written through `..` into `runs/ID`, so it is to stay until `--keep-unfetched-for`. After a move
  to replicas, another replica expires it at `--keep-for`, and the first then removes the only copy of that output.
- **Cause:** Only the replica that had the run's folder asked what the run had written beside it.
- **Fix:** Every replica asks. The answer comes from the state in the store.
- **Test:** `a_replica_keeps_a_moved_run_that_has_written_beside_its_folder_on_another` (crates/cli/tests/service/hindsight.rs).
- **Cost:** More reads of the state as a replica expires a run whose folder it lacks.
