# second-fence-goes-unannounced

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A replica fenced two runs within 15 s, and the second root carried on.
- **Cause.** One timer spared a second announcement, whatever run that named.
- **Fix.** It spares only one for the same run.
- **Test.** `checks/cases/second-fence-goes-unannounced`.
