# unplaceable-root-blocks-all-roots

Status: fixed

- **Found by:** a model.
- **How it showed:** With `--roots-on-hosts`, one run whose release no host has keeps all of its replica's later runs from
  starting.
- **Cause:** All roots waited in one line, whose first could suit no host.
- **Fix:** Each release has its own line.
- **Test:** `checks/cases/unplaceable-root-blocks-all-roots`.
- **Cost:** None.
