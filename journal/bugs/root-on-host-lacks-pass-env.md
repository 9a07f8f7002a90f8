# root-on-host-lacks-pass-env

Status: open
Part: 3

- **Found by** a model, testing roots on hosts.
- **How it showed.** A host has `--pass-env NAME`, which the commands of every run are to see. With `--roots-on-hosts`, a
  command with no `on` runs on that host without the variable, and the run succeeds. With `OFFSHOOT_PASS_ENV` it has it.
- **Promise.** REPL-10, CORE-1, and `--pass-env` in docs/orchestrator.md.
- **Likely cause.** `Keeper::start` in `crates/service/src/root/keeper.rs` gives the root nothing of `options.pass_env`, as
  `Shared::spawn` does for engines.
- **Test.** `checks/open-bugs/tests/root-on-host-lacks-pass-env`, which is expected to fail.
