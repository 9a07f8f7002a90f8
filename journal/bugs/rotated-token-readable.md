# rotated-token-readable

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The token file of an agent that runs as root is replaced by a rename. A command that keeps reading that
  path gets the token before the file is covered again.
- **Likely cause.** crates/cli/src/token.rs:8. A rename detaches the cover, which is put back up to 50 ms later.
- **Elsewhere.** (read) the new file is open under its first name too.
- **Tried.** Nothing yet.
- **A fix to try.** cover the file's folder if it holds nothing else, and otherwise give the warning at the start.
- **Mind.** the script's token has a folder of its own, so a warning doesn't pass. In a shared folder no cover survives a
  rename (journal/bugs/rotated-token-uncovered.md), and the warning is all that SEC-8 asks.
- **Test.** `checks/open-bugs/tests/rotated-token-readable`, which is expected to fail.
