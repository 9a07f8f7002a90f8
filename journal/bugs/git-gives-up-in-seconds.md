# git-gives-up-in-seconds

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** A Git server's outage of 10 s failed the run. A URL's didn't.
- **Fix.** Git has the patience of any server. See [Real servers](../real-servers.md).
- **Test.** `busy_servers_are_waited_out`, in `crates/cli/tests/runs/transfers/git.rs`, and the tests of `trace.rs` and
  `patience.rs`.
