# paused-weeding-blocks-pulls

Status: fixed

- **Found by** a model, reading a fix.
- **How it showed.** A run that is paused while it removes unused images blocks other runs' pulls.
- **Cause.** A removal holds a layer's lock until the layer has lost its name, and others waited for that without end.
- **Fix.** They go on after 10 s, as they do past a pull that stands still. They mark the layer as used first, and a removal
  looks at that again just before its rename.
- **Test.** `a_removal_that_stands_still_does_not_keep_a_run_from_that_layer` (crates/cli/tests/images/store.rs).
- **Cost.** A removal that was paused between that look and its rename still takes the layer. An attempt on it is then lost, and
  runs again.
