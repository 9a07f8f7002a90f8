# upgrade-changes-emit

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** A run of `7c2986b` whose command ends with a `chmod` of its `emit` files failed on every `resume`.
- **Cause.** The rule against a new mode didn't go by the run's edition.
- **Fix.** It spares the earlier editions. The other rules of `emit` weren't compared with that release's.
- **Test.** `emitting::a_run_that_the_second_release_began_may_change_the_mode_of_a_complete_file`, in
  `crates/commands/tests/commands`.
- **Cost.** Such a run gives a file with the mode that it had when it was read, as it did.
- **Since 0.3.0** such a run [is refused](../upgrades.md) with nothing changed, and the old meaning is gone with its test.
  `crates/cli/tests/service/released.rs` tests the refusal.
