# failed-chmod-opens-folder

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** The disk fails the call that closes a private folder of a tree. The run goes on, puts the folder's files
  where every user can read them, and succeeds.
- **Cause:** Every failure to set a mode or a time was dropped.
- **Fix:** `mkdir` is given the mode, and only the errors of a disk or a user that can't set these are passed over.
- **Test:** checks/cases/failed-chmod-opens-folder.
- **Cost:** Not measured.
