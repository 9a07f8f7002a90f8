# slow-store-stops-command

Status: open
Class: C
Group: 10
Summary: If the state's store takes over about 0.3 leases for each request, which is 3 s by default, a root holds still as if the store were away. A `once` command that was running is lost. Raise `--lease`.

- **Found by** a model, as what [slow-store-restarts-command](slow-store-restarts-command.md) leaves. In 0.5.0 the root stopped from about 0.38 leases. At 0.27 to 0.37 it stopped no command, so there this is
  a regression: with a lease of 4 s, runs of 23 to 28 s took 35 to 39, on a debug build.
- **Cause.** A quarter of a lease between asks, and an ask's two rounds, must fit in the hold.
- **Tried on paper.** Both rounds at once aren't safe: between the two answers a successor could remove this root's last object, and then its own fence. Asking more often while answers are
  late would gain at most an eighth of a lease a request, and would load a store that is already slow.
- **Test.** `checks/open-bugs/tests/slow-store-stops-command`, which is expected to fail.
