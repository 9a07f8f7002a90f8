# switchover-reads-old-primary

Status: fixed

- **Found by:** a model.
- **How it showed:** A planned switchover makes the old primary read-only and promotes the standby. Writes follow, but reads
  stay on the old server. So an accepted run is 404 and never starts, while it holds a place.
- **Cause:** Only a connection that got an error looked for the server that takes writes.
- **Fix:** Once one of a replica's connections has found another server, the others are made anew.
- **Test:** `checks/cases/switchover-reads-old-primary`.
- **Cost:** None.
