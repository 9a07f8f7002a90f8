# new-agent-gives-busy-gpu

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A host's agent is restarted with a standby added to its URL, after a kill or beside one that is
  finishing (SIGUSR1). It ignores the engines that still work in its scratch folder, and gives their GPU to another run.
- **Likely cause.** crates/orchestrator/src/host.rs:193 puts the URL in the owner's name, and backend/folder.rs:80 ignores
  living engines that it can't adopt, though their records name their devices.
- **Elsewhere.** Cores, memory and disk; a changed `--name` (read).
- **Tried.** Nothing yet.
- **A fix to try.** Count the devices of every living engine in the scratch folder as taken.
- **Test.** `checks/open-bugs/tests/new-agent-gives-busy-gpu`, which is expected to fail.
