# standby-exits-on-failed-listing

Status: fixed

- **Found by** a model.
- **How it showed.** A standby whose first listing fails as it takes over exits, and leaves no leader. A leader only logs the
  same failure.
- **Cause.** Any failure to begin leading ended the process.
- **Fix.** It gives the lease up, leaves the others 2 s to take it, and stands again.
- **Test.** `checks/cases/standby-exits-on-failed-listing`.
- **Cost.** A candidate whose listing can never work logs that for ever, and no longer exits.
