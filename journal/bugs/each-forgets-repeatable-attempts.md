# each-forgets-repeatable-attempts

Status: fixed

- **Found by** a model, testing the comparison of a `repeatable` command with its finished attempt, inside an `each`.
- **How it showed.** An `each` builds three packages with a `repeatable` command, and their tests pass. The run fails later, a
  tool changes, and `resume` builds the first one differently. A `once` command deploys it untested, with exit 0.
- **Cause.** An `each` dropped the checkpoints of its joined items, so there was nothing to compare with.
- **Fix.** If several steps may read what comes of an `each`, it keeps the checkpoints of its items, and the end of each
  `repeatable` command in them is recorded at once, however small its output. A lone reader checks all that it has acted on by
  itself.
- **Test.** `an_item_that_was_joined_long_ago_is_compared_when_it_runs_again` (crates/sim/tests/stories/repeating.rs).
- **Cost.** The journal grows with the items of such an `each`, unless they come from `stdin()` or `live` output.
  With 16,000 tiny commands it had 2.9 MB, against 0.2, in about the same time. The root's peak rose from 37 to 73 MiB. With 15,000
  and `--memory 64MiB`, it rose from 33 to 35.
