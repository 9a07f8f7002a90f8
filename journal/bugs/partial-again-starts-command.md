# partial-again-starts-command

Status: fixed

- **Found by:** a model, as what remained after the fix of [again-goes-in-circles](again-goes-in-circles.md). A model worked
  on the fix.
- **How it showed:** `resume` with only some of the `--again` names that it needed started one `once` command, and stopped it
  when the next was refused.
- **Cause:** Each claim was judged by its own name.
- **Fix:** No `once` or `live` command starts while the journal names another that was cut off, and isn't allowed. A run of an
  earlier release has no such names. At first this also counted a command whose end was journalled but not yet committed,
  and so refused a sound `resume`, which the simulator's seed 767 showed.
- **Test:** `no_once_command_starts_while_another_still_needs_its_name_given` (crates/cli/tests/runs/faults/again.rs).
- **Cost:** Such a `resume` fails sooner, and asks for a name even if that command would never have been reached.
