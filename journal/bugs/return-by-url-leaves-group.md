# return-by-url-leaves-group

Status: fixed

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A restore forgets a group's failed run, and the later one that has deployed. `submit --resume s3://...` at that same service brings the first back outside its group, and it deploys the old version over the new.
- **Fix.** The record holds the run's group and number, and every root reads the group's note. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_forgotten_run_that_returns_by_its_url_is_still_in_its_group` (crates/cli/tests/service/standing.rs).
