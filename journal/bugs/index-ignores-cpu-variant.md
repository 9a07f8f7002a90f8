# index-ignores-cpu-variant

Status: fixed

- **Found by:** a model.
- **How it showed:** Of an index with builds for several levels of CPU, the first is run, though this machine does not have that
  level.
- **Cause:** `variant` wasn't read.
- **Fix:** The plainest variant that the CPU has is chosen, and an entry with no platform comes last. Indexes inside an index
  are followed.
- **Test:** `checks/cases/index-ignores-cpu-variant`.
- **Cost:** None known.
