# false-end-under-timeout-tool

Status: fixed

**Found by** a model, testing commands.

**How it showed.** When engine and guard are killed together, a program under the `timeout` tool sees a clean end of its
cut-off input, and publishes it.

**Cause.** Only engine and guard held the pipe's writing end, and the kernel's kill reaches only the first process group.

**Fix.** The guard has a child that shares its table of descriptors, so nothing closes when the guard dies. That child kills
all that has the guard's tags, and then exits. It has another name, so a kill by Offshoot's name misses it. A socket in
place of the pipe was rejected, since it breaks `/dev/stdin`.

**Test.** `attempts::forced_ends::a_reader_in_another_process_group_sees_no_end_when_engine_and_guard_are_killed`, in
`crates/cli/tests/runs`.

**Cost.** One more idle process for each engine that runs commands. If it is killed as well, things are as before. Speed not
measured.
