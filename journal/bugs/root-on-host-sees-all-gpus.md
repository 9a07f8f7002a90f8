# root-on-host-sees-all-gpus

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A host with `--gpu-devices` hides its GPUs from engines that asked for none, but not from the roots that
  it runs. A command with no `on` sees the devices that other runs hold.
- **Likely cause.** Only crates/orchestrator/src/backend/process.rs:278 sets the variable. host.rs:321 and
  crates/service/src/root/assignment.rs:98 start roots without it.
- **Elsewhere.** `finally`, which runs on the root (read).
- **Tried.** Nothing yet.
- **A fix to try.** Start a GPU host's roots with it empty.
- **Test.** `checks/open-bugs/tests/root-on-host-sees-all-gpus`, which is expected to fail.
