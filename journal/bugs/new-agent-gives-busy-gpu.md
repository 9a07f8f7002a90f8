# new-agent-gives-busy-gpu

Status: fixed

- **Found by** a model.
- **How it showed.** A host's agent is restarted with a standby added to its URL, after a kill or beside one that is
  finishing (SIGUSR1). It ignores the engines that still work in its scratch folder, and gives their GPU to another run.
- **Cause.** An agent knew only of the engines that it had started or taken over.
- **Fix.** It reads the devices of every living engine in its scratch folder before it gives one out.
  Cores, memory and disk still aren't counted across agents.
- **Test.** `a_gpu_that_another_agents_engine_holds_is_not_given_out` (crates/orchestrator/tests/orchestrator/hosts.rs).
- **Cost.** An engine for which too few GPUs are free is refused, and asked for again.
