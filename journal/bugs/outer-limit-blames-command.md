# outer-limit-blames-command

Status: open
Class: C
Group: 20
Summary: A cgroup around Offshoot, as a container's or a unit's, is out of processes for a moment. A command that has three is killed, and the run ends as `over_limit`, saying that the command "passed the limit of 8192 processes and threads".

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** other promise: a false reason, and a needless end
- **Takes:** a container's or unit's `pids.max` is reached for a moment. Seen with cgroup v1 only
- **Promise:** `docs/resources.md`: the limit is the attempt's own
- **Showed:** 2 of 2. 69 of 222 random runs
- **0.4.0:** yes
- **Cause:** By reading: `crates/os/src/supervise/cgroup/linux/attempt.rs:92` takes any count in `pids.events` for the attempt's own limit, though the kernel also counts an ancestor's refusal there
- **Fix to try:** Tell them apart, as `HostMemory` does for memory, and treat the outer one as the host's shortage
- **Test.** `checks/open-bugs/tests/outer-limit-blames-command`.
