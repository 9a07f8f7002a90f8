# rotated-token-in-shared-folder

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** The token file of an agent that runs as root has another file beside it, and is replaced by a rename. A
  command that keeps reading that path gets the token. The agent warns of this as it starts.
- **Promise.** SEC-8 (CAV-C2 admits it).
- **Likely cause.** What is left of rotated-token-readable. `hide` in crates/cli/src/token.rs covers such a file again only
  every 50 ms.
- **Tried.** Covering the whole folder, which is kept for a folder with no other use. No fix exists for one that commands need:
  the new token is first written there under a name that the agent can't know, and can be read before any rename. What is left
  is to refuse such a file, which would stop every agent that has its token in its working folder.
- **Fix.** [The rule for secrets](../rule-secrets.md): such an agent refuses the file.
- **Test.** `checks/cases/rotated-token-in-shared-folder`.
