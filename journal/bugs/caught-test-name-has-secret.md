# caught-test-name-has-secret

Status: fixed

- **Found by:** a model.
- **How it showed:** A test gets a token in a file, and its name has its parameter, as pytest's do. The report, the events and
  the run's message hide that, but the `message` that a `try` gives has it whole.
- **Cause:** Tests' names were masked only with the command's own secrets.
- **Fix:** Every engine gets the run's secrets with its first subgraph, and masks text where it is made. The round trip to the
  root is gone.
- **Test:** `checks/cases/caught-test-name-has-secret`.
- **Cost:** Every engine of a run has its secrets in memory, which is closed to its commands. Before, it could ask for them.
  Speed not measured.
