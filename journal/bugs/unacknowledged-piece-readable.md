# unacknowledged-piece-readable

Status: fixed

- **Found by:** a model.
- **How it showed:** A root is killed while it joins an object, and the run is then cancelled. Its unacknowledged output can be
  read in the bucket for good. Needs minio and nginx.
- **Cause:** Only a success removed hidden objects, since nothing told pieces from the copies of replaced objects.
- **Fix:** The journal names each piece before it is completed. They are removed when a root ends without success, and when
  `cancel` or a service ends a run whose root has died.
- **Test:** `checks/cases/unacknowledged-piece-readable`.
- **Cost:** A sync of the journal for each piece. Not measured.
