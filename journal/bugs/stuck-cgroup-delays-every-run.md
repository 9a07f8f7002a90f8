# stuck-cgroup-delays-every-run

Status: open
Part: 3
Summary: An abandoned cgroup whose processes can't be killed, as from another process namespace, adds a second to the end of every run on that machine.

- **Found by** a model, with `bench peak` beside tests that kill guards in process namespaces of their own.
- **How it showed.** Runs took 2 to 26 s to end, and 0.3 s with the search hidden. See [the search](../abandoned-cgroups.md).
- **Cause.** `destroy` tries 200 times, 5 ms apart, for each group in turn, also when it sees no process to kill. With three such groups of the freezer, a run of `true` took 3,344 ms in place of 77.
- **A fix to try.** Kill in all groups first and wait once, and only for those in which something was killed.
- **Test.** None yet.
