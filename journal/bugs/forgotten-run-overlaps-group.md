# forgotten-run-overlaps-group

Status: fixed

- **Found by:** a model.
- **How it showed:** A restored database has forgotten a group's running deployment, whose root then dies. The next run starts
  as soon as that root doesn't answer, while its engine still has its lease. The two overlap, and the older version is written
  last.
- **Cause:** The next run waited only while the last one's root answered.
- **Fix:** If neither the database nor the bucket has that run's ending, the next waits until the root has been silent for
  three quarters of a lease, fences it, and waits for its lease and grace.
- **Test:** `a_forgotten_run_whose_root_is_paused_has_stopped_for_good_before_its_group_goes_on`
  (crates/cli/tests/service/forgotten.rs).
- **Cost:** One more read of the bucket at each start in a group.
