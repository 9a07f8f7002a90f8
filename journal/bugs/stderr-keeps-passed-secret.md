# stderr-keeps-passed-secret

Status: fixed

- **Found by:** a model.
- **How it showed:** One command writes the run's secret into a settings file, and the next quotes that line in a warning. The
  log shows ***, but the saved `stderr` has the secret.
- **Cause:** `stderr` was masked only with the command's own secrets.
- **Fix:** Every engine gets the run's secrets with its first subgraph, and masks text where it is made. The round trip to the
  root is gone.
- **Test:** `checks/cases/stderr-keeps-passed-secret`.
- **Cost:** Every engine of a run has its secrets in memory, which is closed to its commands. Before, it could ask for them.
  Speed not measured.
