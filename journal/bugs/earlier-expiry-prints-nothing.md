# earlier-expiry-prints-nothing

Status: open
Part: 1

- **Found by** a model, reading a fix.
- **How it showed.** A database restore revives a run that 0.3.0 had expired, and its `stdout` is then empty, with status 200.
- **Likely cause.** 0.3.0 didn't note an expiry in the run's state.
- **Test.** None yet.
