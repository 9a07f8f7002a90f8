# dead-roots-delete-takes-new-segment

Status: fixed

- **Found by** a model, fixing a related bug.
- **How it showed.** A root dies or is replaced while `retain` removes an object on MinIO. If that request arrives late, it
  takes the next file of that name (from reading, not yet shown).
- **Likely cause.** `Stragglers::remove` records a removal only once a try has failed. See
  [minio-late-delete-takes-new-segment](minio-late-delete-takes-new-segment.md).
- **Tried.** Two designs, neither built. Journalling each removal before it is sent makes the state grow, which `retain` promises
  not to. A new root could instead doubt the removals of the commit that it finishes. But then an ordinary take-over fails a run
  for 30 minutes if its names come again, and a paused root may still sign its request later than that.
- **Fix.** The second design, with no clock: such a name is never used again. See [the rule for stores](../rule-stores.md).
- **Test.** `checks/cases/dead-roots-delete-takes-new-segment`.
