# each-into-head-never-ends

Status: fixed

- **Found by:** a model.
- **How it showed:** An `each` of endless `check: false` commands that is piped into a command such as `head` is accepted and
  never ends.
- **Cause:** The fix of [each-skips-unchecked-items](each-skips-unchecked-items.md) let such items run to their ends, with no
  refusal.
- **Fix:** The program is refused, as it is with `take`. Nothing tells whether the command will stop early, or whether the items
  end.
- **Test:** `an_unchecked_command_that_might_be_stopped_unread_is_refused` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** It is also refused before a command that reads all, such as `sort`. A stored run is spared, and runs every item to
  its end.
