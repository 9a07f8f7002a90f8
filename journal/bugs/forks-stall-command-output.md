# forks-stall-command-output

Status: fixed
Part: 3

- **Found by** a model, tracing two tests that a busy machine made pass their 120 s. No release had it.
- **How it showed.** The output of a `repeatable` command moved at 1.1 MiB/s, or 57 ms a piece, while a fork took about as long.
- **Cause.** Each piece asks the guard whether a shutdown has begun, and the guard called `waitid` each time it woke. That takes the
  kernel's `tasklist_lock`, behind every fork. The link is inferred from those two times and a profile: a made storm of forks didn't
  bring the slow state back (1.5 to 2.2 s for 64 MiB before, 1.3 to 1.5 s after).
- **Fix.** The guard reaps only after a SIGCHLD.
- **Test.** `checks/cases/forks-stall-command-output` counts 521 calls without the fix, and 3 with it.
- **Cost.** None.
