# success-is-reported-twice

Status: fixed

- **Found by:** a model, with `checks/replicas`.
- **How it showed:** The events of a run that had succeeded later gained a second `run_finished`.
- **Cause:** Its root was paused after it had noted the success, and before it had sent its last event. The next root found the note
  and never began, so its words had incarnation 0. The first root woke, took them for an earlier root's, and wrote on.
- **Fix:** The service sends such a root's last words with the highest incarnation.
- **Test:** Only `every_replica_gives_the_same` in `checks/replicas`, which meets that moment by chance. The fix hasn't been seen to act.
