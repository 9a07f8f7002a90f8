# replica-without-isolation

Status: fixed

- **Found by:** a model, which tried `--isolate` together with `--roots` ([isolation](../isolation.md)).
- **How it shows:** A replica with `--isolate --roots 0` accepts a run, and one without `--isolate` starts it. Its command printed another
  team's file, and the run succeeded.
- **Cause:** A run is confined by the options of whichever replica starts its root, and nothing compared those.
- **Fix:** The database remembers that its replicas isolate, and refuses any that doesn't. The first that does is refused while another is
  still heard. Comparing only live replicas wasn't enough: after an outage, the wrong one may start first and take every run.
- **Its kind:** `offshoot resume` of such a run's state printed the file too. So the run's record says that it is isolated, and a root that
  isn't confined refuses it.
- **Tests:** `a_replica_that_would_start_isolated_runs_without_isolation_is_refused` and `what_cannot_be_isolated_is_refused`.
