# old-cancels-have-no-note

Status: open
Class: C
Group: 7
Summary: A restore of the database may undo a cancel that a replica of 0.3.0 took.

- **Found by** a model.
- **Cause.** That release wrote no notes. It hasn't been tried again.
- **A fix to try.** Note the cancelled runs of that release at the upgrade.
- **Test.** None yet.
