# missed-glob-read-through-other-link

Status: open
Part: 1
Summary: A `try` finds that nothing matches a glob. If a match then comes behind a link to a folder, below the glob's fixed folders, a step can read it and the run exits with 0.

- **Found by** a model, by reading, as what the fix of [missed-glob-misses-other-reads](missed-glob-misses-other-reads.md) left.
- **Cause.** A read is matched against the missed globs by its resolved path. Its spelling counts only if the link is its last
  part, or among the glob's fixed folders.
- **Test.** None yet.
