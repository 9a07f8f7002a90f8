# replaced-token-folder-uncovered

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** The folder was replaced while the agent ran, and the new one wasn't covered.
- **Cause.** The cover is a mount, which belongs to the folder and not to its name. `--token-file -` needs none.
- **Fix.** The name is covered anew before each attempt, or the attempt fails by name. The agent does the same when inotify tells of a new entry above
  the folder, for commands that are running. Those can still read the token in the moment between, since Linux has no mount that belongs to a name.
  A cover of the parent would only move the problem up a level.
- **Test.** `a_token_folder_that_is_replaced_stays_covered`.
