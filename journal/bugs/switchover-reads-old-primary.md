# switchover-reads-old-primary

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A planned switchover makes the old primary read-only and promotes the standby. Writes follow, but reads
  stay on the old server. So an accepted run is 404 and never starts, while it holds a place.
- **Likely cause.** crates/service/src/queue/database/address.rs:50 asks for a writable server only while connecting. The
  connections for reads and searches never get an error, so postgres.rs:266-269 keeps them. The supervisor's `refresh` finds
  no row there, and dismisses itself.
- **Elsewhere.** both sweeps use such reads, and would remove the uploads (uploads.rs:229) and folders (retention.rs:173) of
  later runs.
- **Tried.** Nothing yet.
- **A fix to try.** make all four connections anew whenever one of them has to reconnect.
- **Test.** `checks/open-bugs/tests/switchover-reads-old-primary`, which is expected to fail.
