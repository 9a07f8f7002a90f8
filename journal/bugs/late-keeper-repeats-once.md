# late-keeper-repeats-once

Status: fixed

- **Found by:** a model, tracing a test that failed now and then.
- **How it showed:** A slow store gets a root's write of `keeper` twice, and applies the first copy after the run has been
  resumed with `--again`. A restore of the service's backup then runs the `once` command a third time. On a new SeaweedFS, that
  happened in 4 tries of 6.
- **Cause:** `keeper` alone said which term last had a root, and the late write brought back the term before.
- **Fix:** The note that ends a term, which is never overwritten, now names the next keeper, and `Term::last` follows those
  names. Each root by hand has a name of its own for that.
- **Test:** `a_late_write_of_the_first_keeper_does_not_bring_back_a_spent_again` (crates/cli/tests/service/hindsight.rs).
- **Cost:** One more GET for each look at the keeper, and one for each term that has inherited it. Release 0.3.0 reads the
  longer note as before.
