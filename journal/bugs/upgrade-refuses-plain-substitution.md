# upgrade-refuses-plain-substitution

Status: fixed

- **Found by** a model, testing the fix of [upgrade-drops-exclusion](upgrade-drops-exclusion.md). No release had it.
- **How it showed.** `resume` refuses a run of 0.3.0 whose script has `out=$(pwd)/dist` or `make --jobs=$(nproc) all`,
  although neither has changed.
- **Cause.** Any `=` was taken for an assignment, and any text after its `$(...)` for a command.
- **Fix.** The assignment must start a command, and have another substitution or another word after it.
- **Test.** `only_a_substitution_in_an_assignment_that_goes_on_has_changed`, in `crates/run/src/changes.rs`.
- **Cost.** None.

[The rule for older releases](../rule-older-releases.md) has since replaced that fix and its test.
