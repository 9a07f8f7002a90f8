# tar-times-before-1970

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** `tar(times: true)` turned 1965 into 1970.
- **Cause:** Negative times were raised to zero.
- **Fix:** They are written in base 256, as GNU tar does. Stored runs keep their bytes.
- **Test:** `tar_keeps_a_time_before_1970` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** None.
