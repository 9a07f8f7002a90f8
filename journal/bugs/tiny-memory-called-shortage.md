# tiny-memory-called-shortage

Status: fixed

- **Found by:** a model, testing images and limits.
- **How it showed:** With `memory: 1KiB`, the run ended with advice about `ulimit`, and didn't name the limit.
- **Cause:** The kernel refused to start the program, which looked like a shortage of the machine's.
- **Fix:** Commands get at least 1 MiB, so they start, and are killed if they pass it.
- **Test:** `too_much_memory_is_never_a_result` (checks/limits/scenarios).
- **Cost:** None. Speed not measured.
