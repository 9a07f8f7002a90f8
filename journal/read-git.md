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
  Hosts keep the tree instead, as [a snapshot](host-store.md) of the root's checkout.

## What a later run moves

A repository of 2,000 files and 30 MB, of which 20 change, goes to two shards through a service with roots on two hosts. Counting each
link's bytes showed three gaps.

| Gap | Before | After |
|---|---|---|
| The whole tree was streamed in each run. MB from the root to the workers | 30 | 0.6 |
| Four runs at once: those that found the mirror taken fetched everything. MB from the server | 93, with the next gap too | 0.6 |
| A root on a host kept its store in `/var/tmp`, and not in the host's `--scratch` | | |

The last came to light because two rigs on one machine shared that folder, and later runs fetched everything at random. That at first looked
like a fault of shallow fetches.

The root still checks the whole commit out and hashes it in each run, and a host's first root of a repository fetches all of that commit.
