# overlaid-state-mixes-attempts

Status: open
Class: A
Group: 7
Summary: A backup that is copied over a state folder, as by `cp -a backup/. state`, is noticed only if a `once` command, an approval or a pipe has come since. It may then save one attempt's output beside another's. Remove the folder before you restore it.

- **Found by** a model.
- **Cause.** Nothing else renews the seal, and `cp` writes over the old one in place.
- **A fix to try.** Rename the seal with each commit that publishes an unrepeatable command's output. That costs such a commit one more sync.
- **Test.** `checks/open-bugs/tests/overlaid-state-mixes-attempts`, which is expected to fail.
