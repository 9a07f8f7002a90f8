# `read_git`

## The problem

Most CI jobs start with a checkout. As a command, it fetched everything in each run, and two attempts could see two commits.

## Choices

Only the chosen options were built.

- **A source on the root, and not a command.** The commit must be journalled before any byte is given, which only the root can do. It is
  stored in one entry of the kind that globs use, so the journal's format is unchanged, and a crash can't leave half an id.
- **A real checkout, and not `git cat-file`.** Streaming blobs would save a copy on disk. But `.gitattributes` and LFS would have to be
  written again, and git finds damage in a blob only at its end, when earlier bytes may have been acknowledged.
- **Fetches of depth 1.** No history is given, so none is fetched. Servers with only the dumb protocol can't do that.
- **The mirror is an item of the host's store,** which is taken by a rename. A shared one with a lock would have needed its own limit,
  scopes and repair under readers. A run that found it taken fetched the commit anew, so it now waits for a lock that only saves time.
- **A token goes by a credential helper that reads the environment.** In a URL it would be in messages and process lists. The machine's
  helpers are turned off then, since git would have them store it.
- **Isolated runs fetch LFS files with the engine's own client.** `git-lfs` follows whatever address a server names. `git` itself is
  held to the checked addresses, with redirects off.
- **A login in any argument is refused, and not only in one that reaches the call.** The step's own refusal came after the record was
  written. Following the text to the call would miss a list of URLs under an `each`.
- **The mirror stays on the root's machine.** One on each host would need git, the token and a way to the server there.
