# replaced-token-folder-uncovered

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** The folder was replaced while the agent ran, and the new one wasn't covered.
- **Cause.** The cover is a mount, which belongs to the folder and not to its name. `--token-file -` needs none.
- **Fix.** The name is covered anew before each attempt, or the attempt fails by name. The agent does the same when inotify tells of a new entry above
  the folder, for commands that are running. Those [can still read the token](running-command-reads-replaced-token.md) in the moment between.
  A cover of the parent would only move the problem up a level.
- **Sandboxes.** A second model found that a running one was never covered anew, since its mounts are private: it read all 50 new tokens that were
  readable by all, in an exposed folder. A host with `--isolate` now refuses a token file in any folder that sandboxes are shown.
- **Tests.** `a_token_folder_that_is_replaced_stays_covered`, and `checks/cases/rotated-token-in-shared-folder`.
