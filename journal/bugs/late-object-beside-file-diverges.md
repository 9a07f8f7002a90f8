# late-object-beside-file-diverges

Status: fixed
Class: B
Group: 16

- **Found by** a model, on 0.5.0.
- **How it showed.** A slow completion still ends as `diverged` if its commit had a local output too.
- **Fix.** The second attempt had overwritten the staged local output. A commit in doubt is no longer revoked unasked, so a later `resume` finds all as it was: [the rule](../rule-objects.md).
- **Test.** `an_object_that_may_have_been_taken_is_not_made_again_unasked_and_may_yet_turn_up` (crates/cli/tests/runs/transfers/taken_objects.rs).
