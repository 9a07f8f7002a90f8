# unsealed-bucket-state-mixes-attempts

Status: open
Class: A
Group: 7
Summary: A state in a bucket whose program has no `once` or `live` command, approval or pipe has no seal. Restored from a backup, it may save one attempt's output beside another's.

- **Found by** a model.
- **Cause.** Such a state isn't sealed, to spare each run three requests at its start.
- **A fix to try.** Seal a program that has an unrepeatable command and a sink, with its first commit, and take a later root that finds no seal for a copy.
- **Test.** `checks/open-bugs/tests/unsealed-bucket-state-mixes-attempts`, which is expected to fail.
