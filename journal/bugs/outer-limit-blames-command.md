# outer-limit-blames-command

Status: fixed
Class: C
Group: 20

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** other promise: a false reason, and a needless end
- **Takes:** a container's or unit's `pids.max` is reached for a moment. Seen with cgroup v1 only
- **Promise:** `docs/resources.md`: the limit is the attempt's own
- **Showed:** 2 of 2. 69 of 222 random runs
- **0.4.0:** yes
- **Cause:** By reading: `crates/os/src/supervise/cgroup/linux/attempt.rs:92` takes any count in `pids.events` for the attempt's own limit, though the kernel also counts an ancestor's refusal there
- **Fix.** A refusal is the attempt's own only if `pids.peak` has reached its limit. Any other is the host's shortage, and moves the work. Before Linux 6.1 the present count stands in, so an own breach may cost some engines before it ends the run.
- **Test.** `checks/cases/outer-limit-blames-command`.
