# service-cuts-output-pipe

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** What a service wrote to one of the `output_pipes` after its command's exit was dropped, with exit 0.
- **Cause.** Each step had pipes of its own, which were read until it exited.
- **Fix.** The attempt has them, from before its first service until after its last. A service that has to be killed, or ends with
  an odd status after a late write, fails the step, as with kept files.
- **Cost.** Two more descriptors for each pipe in the engine. A slow reader counts against a service's grace.
- **Test.** `crates/commands/tests/commands/wholeness.rs`, with each kind of writer.
