# write-dev-stdout-replaces-log

Status: fixed

- **Found by:** a model, testing plain use.
- **How it showed:** `write("/dev/stdout")` with `>> build.log` replaced that log, and what the script printed later was lost.
- **Cause:** A sink follows links, also those of open descriptors.
- **Fix:** `write` and `append` refuse a path that leads through one.
- **Test:** `a_sink_does_not_replace_the_file_behind_a_descriptor` (crates/cli/tests/runs/saving/redirecting.rs).
- **Cost:** None. Stored runs of earlier releases are spared.
