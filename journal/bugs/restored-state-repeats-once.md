# restored-state-repeats-once

Status: open

- **Found by** a model, from a gap that the fix of [damaged-journal-starts-afresh](damaged-journal-starts-afresh.md) left.
- **How it shows.** A state folder is restored from a backup, and `resume` runs a `once` command that had run after the backup.
- **Cause.** The claim is only in the journal, and nothing outside it shows that the copy is old unless an output has appeared since.
- **Tried.** Nothing yet.
