# old-run-with-computed-check-goes-on

Status: fixed

- **Found by** a model, testing [the rule for older releases](../rule-older-releases.md).
- **How it showed.** A run of 0.4.0 with `check: !lenient` went on, though one with `check: false` is refused.
- **Fix.** The row goes by the compiled option, and no longer by the word `false`.
- **Test.** `a_command_that_may_be_unchecked_is_refused_however_that_is_written` (crates/run/src/changes.rs).
