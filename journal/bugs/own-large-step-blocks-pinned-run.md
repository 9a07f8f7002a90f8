# own-large-step-blocks-pinned-run

Status: fixed

- **Found by** a model.
- **How it showed.** A run has a `live` server on one core of a host, a step that waits for that whole host, and a later client
  that would end the server. The client gets no engine, though three cores stand idle, and the run hangs past its `--deadline`.
- **Cause.** The run asked for nothing behind its large step, and the orchestrator kept the room from that same run.
- **Fix.** A small essential step passes the large one, until it has had to give way. See [the rule](../rule-deadlines.md).
- **Test.** `a_small_step_passes_a_large_one_until_it_has_had_to_give_way`, in `crates/fleet/tests/broker.rs`, and
  `crates/orchestrator/tests/model/kept_room.rs`.
