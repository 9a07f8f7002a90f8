# sh-killed-job-leaves-sleep

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A script that stops its heartbeat loop or watchdog with `kill $!` fails if its stdout is read, since the
  `sleep` of that job is left.
- **Likely cause.** Awaited::Printers (2571e84d) awaits the orphaned sleep, which holds stdout.
- **Tried.** Nothing yet.
- **A fix to try.** Do not await a sleep whose parent is gone, or name this idiom in the upgrade step.
- **Test.** `checks/open-bugs/tests/sh-killed-job-leaves-sleep`, which is expected to fail.
