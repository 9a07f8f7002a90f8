# mixed-reader-thaws-after-rerun

Status: fixed
Class: A
Group: 11

- **Found by** a model, on 0.5.0.
- **How it showed.** By reading, a frozen command that reads both `repeatable` and other input may thaw after its producer has run again, and lose rows.
- **More** is in [untraced-leads](../untraced-leads.md).
- **Cause.** An input that could differ between attempts was compared by its stamps alone, and a `repeatable` command has none.
- **Fix.** An input that a `repeatable` command has a part in is compared by its provenance too. The cost: its reader starts again if the provenance names more attempts than it did at that offset before. See [frozen-once](../frozen-once.md).
- **Test.** `a_reader_of_both_kinds_of_input_thaws_only_if_the_repeatable_command_does` (crates/sim/tests/stories/frozen_once.rs).
