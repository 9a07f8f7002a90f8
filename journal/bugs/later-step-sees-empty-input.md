# later-step-sees-empty-input

Status: open
Part: 1

- **Found by:** a model.
- **How it showed:** If the first of `steps` reads none of the piped input, a later step that does sees an empty one, and the run
  succeeds.
- **Cause:** Only the first step that runs is given `stdin`, as the manual says. The others get the null device.
- **Fix:** None yet. The pipe would have to outlive a step that leaves it unread.
- **Test:** checks/open-bugs/tests/later-step-sees-empty-input.
