# full-scratch-unnoticed

Status: open

- **Found by** a model, as what remains after the fix of [full-scratch-tidy-command-caught](full-scratch-tidy-command-caught.md).
- **How it shows.** `try` catches a command that fills the scratch disk, removes its files and doesn't log "No space left on device".
  Its test in `checks/open-bugs` shows it.
- **Tried.** Nothing beyond that fix.
