# shell-misses-other-failures

Status: fixed

- **Found by** a model.
- **How it showed.** A command fails the run because its `keep` matches nothing, or because its service has died. Nothing is
  saved, so `offshoot shell` has no folder in which to look for the misplaced output or the database's log.
- **Cause.** Folders were sent only if a step's own status had failed.
- **Fix.** They are sent for every failure of a command that has started, apart from a worker's.
- **Test.** `checks/cases/shell-misses-other-failures`.
- **Cost.** None known. Time was not measured.
