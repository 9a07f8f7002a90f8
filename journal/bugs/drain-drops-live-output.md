# drain-drops-live-output

Status: fixed

- **Found by** a model.
- **How it showed.** A drain of a healthy engine throws away what its `live` command prints while it stops, which a cancel
  saves. The run exits with 0.
- **Cause.** A move stopped a `live` command like any other, and dropped what it had yet to deliver.
- **Fix.** Before it lets the subgraph move, the root has each such command signalled, and stores all that it gives. One that
  will be frozen on an engine further down is left alone.
- **Test.** `a_move_saves_what_it_prints_as_it_is_stopped_though_its_readers_stand_still`
  (crates/cli/tests/runs/faults/restarting.rs).
- **Cost.** The move waits for that output, which may pass `--spool`. The protocol between engines has two more messages.
