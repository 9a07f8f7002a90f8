# copied-state-again-cuts-once

Status: fixed

- **Found by:** a model, testing the operator's tools. A model worked on the fix.
- **How it showed:** In a copied state the advice named one `once` item at a time, so each `resume` started some and stopped
  them at the next.
- **Cause:** The advice listed only commands that the journal knew to be cut off, and a copy doesn't know.
- **Fix:** In a copy it lists the outermost name around every `once` and `live` command of the program.
- **Test:** `a_copied_state_is_told_of_all_its_once_commands_at_one_time`
  (crates/cli/tests/runs/faults/again.rs).
- **Cost:** The names may cover commands that would not have run again anyway.
