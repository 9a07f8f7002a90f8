# cut-off-host-loses-once-command

Status: open
Class: C
Group: 10
Summary: With `--roots-on-hosts`, if a host alone can't reach the store for over about 22 s, a `once` command that is running on an engine is lost and its run fails. That is so even if no other host can take the root.

- **Found by** a model, as a cost of the fix of [cut-off-host-keeps-still-root](cut-off-host-keeps-still-root.md). Before it, the run went on after an outage of 35 s. In 0.5.0 it failed too.
- **Cause.** `await_end` in `crates/service/src/queue/supervisor/on_host.rs` ends the term, and the next replaces a root that holds still. It asks neither whether a successor has a place, nor what would be lost.
- **A fix to try.** Leave a root that holds still until its deadline while it has a `once` command under way, or while no host that reaches the store has a place. The host would have to tell both.
- **Test.** `checks/open-bugs/tests/cut-off-host-loses-once-command`, which is expected to fail.
