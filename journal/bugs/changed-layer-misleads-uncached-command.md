# changed-layer-misleads-uncached-command

Status: fixed

- **Found by** a model, fixing [changed-layer-unseen-by-running-engine](changed-layer-unseen-by-running-engine.md), of which
  this is what is left.
- **How it showed.** A file goes from an unpacked layer while an engine holds the image. A command that isn't cached still runs
  on it.
- **Cause.** The layers' seals were compared again only after a cached command.
- **Fix.** They are after every command, and every item of a worker.
- **Test.** `a_command_runs_again_if_a_file_has_gone_from_a_layer_that_its_engine_holds` (crates/cli/tests/images/store.rs).
- **Cost.** A walk of the image's files each time. In an image of 10,000 files, 40 empty commands in a row took 2.1 to 2.2 s
  with a debug build, and 0.6 to 0.9 s before.
