# restored-run-stays-running

Status: fixed

- **Found by:** a model, with `checks/replicas`. A model worked on the fix.
- **How it showed:** After the database went back 4 s, 2 of 112 runs stayed `running` for good and kept their places,
  though they had succeeded. `submit --wait` never returned.
- **Cause:** Their rows were in the care of a replica that still lived, whose supervisors had ended. Only a silent
  replica's rows were looked at again.
- **Fix:** Every 5 s, a replica supervises each of its claims that has no supervisor. It can't wait for a sign, since a
  fail-over may give none.
- **Test:** `an_ending_that_the_database_has_forgotten_is_recorded_again_by_the_replica_that_still_lives`
  (crates/cli/tests/service/database_faults.rs).
- **Cost:** One query for each replica every 5 s.
