# caught-fail-message-has-secret

Status: fixed

- **Found by:** a model.
- **How it showed:** A program's own `fail` quotes a server's answer, which has the token in it. Uncaught, the message shows
  ***. Caught by a `try` and saved in a report, it has the token.
- **Cause:** Only the root knew all secrets, and a `fail`'s message wasn't sent to it for masking.
- **Fix:** Every engine gets the run's secrets with its first subgraph, and masks text where it is made. The round trip to the
  root is gone.
- **Test:** `checks/cases/caught-fail-message-has-secret`.
- **Cost:** Every engine of a run has its secrets in memory, which is closed to its commands. Before, it could ask for them.
  Speed not measured.
