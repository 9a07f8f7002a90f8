# mixed-replicas-send-old-status

Status: open
Class: A
Group: 5
Summary: While replicas of 0.5.0 and 0.6.0 share a database, a status that one of 0.6.0 couldn't send may later replace a newer one from 0.5.0. The commit then stays pending. Rerun it once all replicas are upgraded.

- **Found by** a model, with a real Gitea. It takes a forge that refuses statuses, and a replica of 0.6.0 that stops meanwhile.
- **Cause.** A replica of 0.5.0 takes the run's watch, sends its statuses itself and closes the watch. It knows no board, so that keeps the old claim, and still owes it.
- **Not shown, by reading.** Either release's late request can likewise replace the other's, for a rerun or a second pull request at one commit.
- **A fix to try.** After a request, reopen the closed watch of any run at that commit whose ending the board lacks. That leaves the late requests of 0.5.0.
  Keeping 0.5.0 from the watches would end those too, but a team that goes back to it would get no statuses.
- **Test.** `checks/open-bugs/tests/mixed-replicas-send-old-status`, which is expected to fail.
