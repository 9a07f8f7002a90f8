# approved-run-never-woken

Status: fixed

- **Found by:** a model.
- **How it showed:** The service is restarted just after it has saved an approval's answer, and before it has told its queue.
  The run then stays `waiting` until the approval's timeout, a week by default, and holds up its group. A slow disk widens that
  moment: strace delays each fsync. Needs strace.
- **Cause:** An answer is saved before the queue is told, and nothing compared the two later.
- **Fix:** At its start and once a minute, a service wakes each waiting run whose open questions are no longer those that it was
  parked for.
- **Test:** `an_answer_that_the_queue_was_never_told_of_wakes_its_run` (crates/cli/tests/service/approved.rs).
- **Cost:** Each replica reads every waiting run's approvals once a minute.
