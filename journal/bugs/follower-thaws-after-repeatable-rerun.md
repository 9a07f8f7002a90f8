# follower-thaws-after-repeatable-rerun

Status: fixed

- **Found by** a model.
- **How it showed.** After the loss of a root, a `repeatable` command runs again, and empties a table as it starts. Its
  reader is thawed halfway instead of being started again, so the rows that it had added are gone, with exit 0.
- **Cause.** A thaw compared the stamps of inputs, and a `repeatable` command has none.
- **Fix.** Where an input can't differ, an ordinary command compares its provenance instead, which names the attempts that it
  came from.
- **Test.** `a_reader_thaws_only_if_the_repeatable_command_that_feeds_it_does` (crates/sim/tests/stories/dormancy.rs).
- **Cost.** Such a reader's work is done again. So is that of one whose input waited for a sink that has started again.
