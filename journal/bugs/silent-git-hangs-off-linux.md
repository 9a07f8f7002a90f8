# silent-git-hangs-off-linux

Status: open
Class: B
Group: 20
Summary: On systems other than Linux, a silent Git server can still hang a run. Known from the code only.

- **Found by** a model, fixing [git-ssh-waits-for-ever](git-ssh-waits-for-ever.md), of which this is what is left.
- **How it showed.** On systems other than Linux, a silent Git server can still hang a run. Known from the code only.
- **Not tried.** Counting the I/O of a job object on Windows, or with `proc_pid_rusage` on macOS. Neither can be run here with `git`.
- **Test.** None, for that reason.
