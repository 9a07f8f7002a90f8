# paused-rival-replaces-one-file

Status: fixed

- **Found by:** a model, reading its fix of [two-runs-mix-folder](two-runs-mix-folder.md).
- **How it showed:** If two runs write one tree in different orders, and one pauses while it holds a name's lock, it can replace
  the other's file.
- **Cause:** A run's last look at its outputs couldn't see a rename that a rival had resolved on.
- **Fix:** Before that look, it waits for any other run's lock on those names.
- **Test:** `checks/cases/paused-rival-replaces-one-file`.
- **Cost:** One more pass over the journal, and three system calls for each folder. If the rival stands still for 30 s, the run
  fails and can be resumed.
