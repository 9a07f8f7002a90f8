# rotated-token-in-shared-folder

Status: open
Part: 1

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** The token file of an agent that runs as root has another file beside it, and is replaced by a rename. A
  command that keeps reading that path gets the token. The agent warns of this as it starts.
- **Promise.** SEC-8 (CAV-C2 admits it).
- **Likely cause.** What is left of rotated-token-readable. `hide` in crates/cli/src/token.rs covers such a file again only
  every 50 ms.
- **Test.** `checks/open-bugs/tests/rotated-token-in-shared-folder`, which is expected to fail.
