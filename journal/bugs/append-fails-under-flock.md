# append-fails-under-flock

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** `flock log offshoot run ...`, the usual guard of a cron job, makes the `append("log")` of that run
  fail.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/append-fails-under-flock`, which is expected to fail.
