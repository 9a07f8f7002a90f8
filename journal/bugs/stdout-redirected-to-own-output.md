# stdout-redirected-to-own-output

Status: fixed

- **Found by:** a model, reading the sinks. A model reproduced and fixed it.
- **How it showed:** `offshoot run p.flow > out`, where the program prints and also writes `out`, lost all that it printed,
  with exit 0.
- **Cause:** `stdout` was claimed only under its own name. The other sink renamed its file over the one that was open.
- **Fix:** The root notes at its start which file is behind standard output. Whichever of the two is acknowledged second fails
  the run.
- **Test:** `stdout_is_not_lost_to_an_output_that_replaces_its_file` (crates/cli/tests/runs/saving/redirecting.rs).
- **Cost:** None; speed not measured. It needs `/dev/stdout` to be a link to the file, as on Linux.
