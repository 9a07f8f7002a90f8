# stuck-cgroup-delays-every-run

Status: fixed
Part: 3
Summary: An abandoned cgroup whose processes can't be killed, as from another process namespace, adds a second to the end of every run on that machine.

- **Found by** a model, with `bench peak` beside tests that kill guards in process namespaces of their own.
- **How it showed.** Runs took 2 to 26 s to end, and 0.3 s with the search hidden. See [the search](../abandoned-cgroups.md).
- **Cause.** `destroy` tries 200 times, 5 ms apart, for each group in turn, also when it sees no process to kill. With three such groups of the freezer, a run of `true` took 3,344 ms in place of 77.
- **Fix.** The search tries 4 times, and not 200, for a group in which it has found no process to kill.
- **Test.** `checks/cases/stuck-cgroup-delays-every-run`, which counted 400 calls before.
