# replaced-token-folder-uncovered

Status: open
Part: 1
Summary: If the folder of a root agent's token is replaced whole, commands on that host can read the new token.

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** The folder was replaced while the agent ran, and the new one wasn't covered.
- **Cause.** The cover is a mount, which belongs to the folder and not to its name. `--token-file -` needs none.
