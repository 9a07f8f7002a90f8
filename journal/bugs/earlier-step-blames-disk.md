# earlier-step-blames-disk

Status: fixed

- **Found by** a model, testing the fix for full disks.
- **How it showed.** A step that passes prints `No space left on device`, as a test's name may. A later step's own failure then
  ends the run as `over_limit` on a disk with room, and neither `try` nor `check: false` can take it.
- **Cause.** One tail of the log stood for all steps.
- **Fix.** Each step's words are judged with its own status once its log is whole, and then forgotten. What services have printed
  still counts.
- **Test.** `what_a_passed_step_has_printed_does_not_blame_the_disk`, in `crates/commands`.
- **Cost.** None known. Time was not measured.

[The rule for how a command ends](../rule-command-ends.md) has since replaced that fix and its test.
