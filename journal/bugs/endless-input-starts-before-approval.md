# endless-input-starts-before-approval

Status: open
Part: 1

- **Found by:** a model.
- **How it showed:** A command whose piped input joins `stdin()` or `live` output with an approval's result starts before the
  answer.
- **Cause:** Such an input may never end, so the command waits only for its start.
- **Fix:** None yet. It could wait for the answer itself, which needs a connection across scopes.
- **Test:** checks/open-bugs/tests/endless-input-starts-before-approval.
