# host-restart-starves-run

Status: fixed

Found by a model, testing operations.

**How it showed.** Restarting the only fitting host as its systemd unit does (SIGTERM, wait, start) ends a nested run as
`no_engine`: the host waits for a parent that waits for the host.

**Cause.** A draining engine kept its work until a replacement came, and its host waited for it.

**Fix.** A draining engine that stands still, and only waits for children of which none is starting, is given back.

**Test.** `the_only_host_can_leave_though_its_engine_waits_for_a_child`, in `crates/cli/tests/orchestrator.rs`.

**Cost.** Its unacknowledged work is redone.
