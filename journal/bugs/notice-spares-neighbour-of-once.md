# notice-spares-neighbour-of-once

Status: open
Class: B
Group: 18
Summary: A command gets no SIGTERM when its host's notice runs out if a `once` command, or a `live` one without `restart`, is running in the same hand-off, or in one below it on any host. It dies with the machine, and makes no last checkpoint. Hand the two off separately, with neither inside the other.

- **Found by** a model, as what the fix of [notice-never-stops-command](notice-never-stops-command.md) leaves.
- **Cause.** A hand-off moves whole, and this one must stay.
- **A fix to try.** Have the engine stop its ordinary commands itself, with their grace, and hold their next attempts.
- **Test.** `open_bug_a_command_beside_a_running_once_command_is_not_stopped`, in `crates/sim/tests/stories/notice.rs`, is expected to panic.
