# root-on-host-lacks-pass-env

Status: fixed

- **Found by:** a model, testing roots on hosts.
- **How it showed:** A host has `--pass-env NAME`, which the commands of every run are to see. With `--roots-on-hosts`, a
  command with no `on` runs on that host without the variable, and the run succeeds. With `OFFSHOOT_PASS_ENV` it has it.
- **Cause:** A host gave its `--pass-env` only to engines.
- **Fix:** It gives it to roots too.
- **Test:** `a_roots_own_commands_see_what_its_host_passes_on` (crates/cli/tests/service/roots_on_hosts.rs).
- **Cost:** None.
