# item-label-shows-secret

Status: fixed

- **Found by:** a model.
- **How it showed:** A command lists URLs that hold a token, and an `each` fetches them. Each item has its URL as its `label`,
  and names aren't masked. So the token is before every line of the run's `stderr`, in the log's headings, in the events and in
  the last message, beside its own `***`.
- **Cause:** A label went into names as it was.
- **Fix:** Every engine gets the run's secrets with its first subgraph, and masks text where it is made. The round trip to the
  root is gone. A label is masked before it is cut, and so is a report's file name.
- **Test:** `checks/cases/item-label-shows-secret`.
- **Cost:** Every engine of a run has its secrets in memory, which is closed to its commands. Before, it could ask for them.
  Speed not measured. `--again` takes the masked name.
