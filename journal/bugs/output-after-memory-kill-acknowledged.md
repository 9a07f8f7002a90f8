# output-after-memory-kill-acknowledged

Status: fixed

- **Found by:** a model, testing images and limits.
- **How it showed:** With `repeatable` or `live`, `tool || echo fallback` had `fallback` acknowledged when the tool was killed for its memory.
- **Cause:** The guard looked for such kills only four times a second.
- **Fix:** The counters are read between taking such output and passing it on.
- **Test:** `what_follows_a_kill_is_never_given` (checks/limits/scenarios).
- **Cost:** Speed not measured.
