# queue-backup-revives-superseded-run

Status: fixed

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A group's run is cancelled by `--supersede`, and the later one deploys. An earlier `queue.db` is put back, as the manual describes. The cancelled run goes on unasked, and deploys the old version over the new.
- **Fix.** The group's note lies beside the states, and the queue has a seal of its own. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_superseded_run_stays_so_when_an_earlier_queue_is_put_back` and `a_supersession_is_noted_before_it_is_confirmed`
  (crates/cli/tests/service/standing.rs).
