# drain-starves-checkpointing-reader

Status: fixed

- **Found by:** a model.
- **How it showed:** A drained command's `stdin` stops at its SIGTERM, though all of it is on its machine. One that finishes its
  batch before it checkpoints blocks for its whole grace, and starts again from nothing.
- **Cause:** Input that had been set aside was no longer given once the attempt was stopped.
- **Fix:** A command with `checkpoint` is fed until it exits.
- **Test:** `a_drained_command_can_read_the_rest_of_its_input` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** None.
