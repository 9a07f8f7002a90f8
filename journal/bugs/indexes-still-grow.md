# indexes-still-grow

Status: open

Found by a model, by reading. See "What still grows" in [memory](../memory.md).

**How it shows.** The indexes of unread small pages, of checkpoints on disk and of started `once` commands grow outside
`--memory`. The order that starts a lost `each` again holds all its checkpoints. None has a test yet.

**Tried.** Only reading. The paths of `once` commands hold the keys of their items, so they don't form ranges, and forgetting
one would remove the last guard against a second start. They would have to go to disk with the checkpoints. The order would
have to be sent in parts.
