# cloned-service-shares-identity

Status: fixed

- **Found by:** a model, reading the service. A model reproduced and fixed it.
- **How it showed:** A standby that began as a copy of a service's data folder, as from a machine image, never took its runs
  over. Nor did anyone take over the runs that a restored service's backup lacked.
- **Cause:** The identity was kept in the data folder. Whoever had it ignored the lists of runs under that name, and replaced
  them with its own.
- **Fix:** Each start takes a new identity. It removes its folder's earlier lists only if it knows every run on them. A list
  that stays falls silent, and its runs are taken over, except for turns that a living service has too.
- **Test:** `a_standby_that_began_as_a_copy_of_a_service_stands_in_for_it` and
  `a_restored_service_keeps_the_runs_that_it_knows_and_takes_over_the_later_ones` (crates/cli/tests/service/standbys.rs).
- **Cost:** Three more requests at each start; speed not measured. The file `identity` may have several lines. A list that
  arrives after its service's restart stays until a standby removes it. Two live copies of
  a folder with unfinished runs still both work on those.
