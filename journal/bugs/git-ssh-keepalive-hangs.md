# git-ssh-keepalive-hangs

Status: fixed
Part: 2

- **Found by** a model, trying real servers.
- **How it showed.** SSH's keep-alives counted as progress, so a silent Git server was waited for without end.
- **Fix.** Only the I/O of Git's own processes counts. Whatever a server really sends reaches one of those.
- **Test.** `a_helpers_keep_alives_are_no_progress`, in `crates/os/src/supervise/tether/silence.rs`.
