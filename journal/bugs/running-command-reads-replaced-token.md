# running-command-reads-replaced-token

Status: limit

- **Found by** a model, testing the fix of [replaced-token-folder-uncovered](replaced-token-folder-uncovered.md).
- **How it shows.** The folder of a root agent's token is replaced whole. On a busy machine, a command that looked each millisecond read the new token
  after 28 of 60 replacements, for up to 36 ms.
- **Why it stays.** A token that is written outside the covered folder is readable by root's commands even before it takes that name, so no agent can
  protect it. And Linux has no mount that belongs to a name.
- **What is offered.** A new token that is written inside its folder is never seen. With `--isolate`, commands can't see the folder at all.
