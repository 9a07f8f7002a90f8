# drain-kills-wrapped-engine

Status: fixed

Found by a model, testing the operator's tools.

**How it showed.** On a host whose engine command is a script that doesn't `exec`, SIGTERM doesn't drain: the engine is
reported as ended while it lives, and its `once` command is killed half-way.

**Cause.** The agent signalled the process that it had spawned, which was the script.

**Fix.** An engine locks `engine.pid` in its folder, and the agent asks the kernel who holds that lock, for a drain and
for a kill. A number in a file would be wrong for an engine in a container.

**Test.** `an_engine_behind_a_script_is_drained_and_not_cut_off`, in `crates/cli/tests/orchestrator.rs`.

**Cost.** Windows still ends only the spawned process.
