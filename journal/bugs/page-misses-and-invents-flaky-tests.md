# page-misses-and-invents-flaky-tests

Status: fixed
Class: A
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** A flaky test in shard 290 of 300 wasn't listed. Tests that differed only by parameters, or between items with one label, were.
- **Cause.** A run kept 256 results and said nothing of the rest. They were compared by commit and name alone.
- **Fix.** An attempt without failures is kept as one hash, up to 10,000 a run, and the page says how many attempts it has left out. Results are compared
  only for the same item numbers and parameters. Those are decrypted for the comparison, since a stored digest would allow guesses at them.
- **Tests.** Those of `tallies/test_results.rs`, and `tallies::a_history_has_one_teams_runs_of_one_name_and_the_tests_that_differ_on_one_commit`.
