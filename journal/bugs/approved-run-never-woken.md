# approved-run-never-woken

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** The service is restarted just after it has saved an approval's answer, and before it has told its queue.
  The run then stays `waiting` until the approval's timeout, a week by default, and holds up its group. A slow disk widens
  that moment: strace delays each fsync. Needs strace.
- **Likely cause.** crates/service/src/queue/waiting.rs:72-74 saves the answer and then sets `wake_at`, and nothing compares
  the two later. The manual names `submit --resume` as the way out only for a restored database.
- **Elsewhere.** on replicas the gap lasts for as long as the database is out of reach. `submit --approve DIR` on a served
  run's state saves an answer, exits with 0, and wakes nothing either.
- **Tried.** Nothing yet.
- **A fix to try.** set `wake_at` to a time soon before saving the answer as well, or look over the waiting runs' answers at
  each start and now and then.
- **Test.** `checks/open-bugs/tests/approved-run-never-woken`, which is expected to fail.
