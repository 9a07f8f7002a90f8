# damaged-stdout-printed

Status: fixed

- **Found by:** a model.
- **How it showed:** A run ends with bytes of `stdout` that are acknowledged but not yet printed. Their copy in the state folder
  is damaged.
- **Cause:** The printer checked only the length of what it read.
- **Fix:** It checks the backlog against the acknowledged CRC, and each block again as it prints it. The CRC of removed segments
  is kept beside the rest.
- **Test:** `checks/cases/damaged-stdout-printed`.
- **Cost:** Printed bytes are read twice. Speed not measured. A state of 0.3.0 that has printed over 4 MiB has no CRC to start
  from, so its backlog can't be checked.
