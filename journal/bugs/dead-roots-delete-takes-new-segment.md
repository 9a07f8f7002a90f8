# dead-roots-delete-takes-new-segment

Status: open
Part: 1

- **Found by** a model, fixing a related bug.
- **How it showed.** A root dies or is replaced while `retain` removes an object on MinIO. If that request arrives late, it
  takes the next file of that name (from reading, not yet shown).
- **Likely cause.** `Stragglers::remove` records a removal only once a try has failed. See
  [minio-late-delete-takes-new-segment](minio-late-delete-takes-new-segment.md).
- **Test.** None yet.
