# image-odd-layers

Status: fixed

- **Found by:** a model, testing images.
- **How it showed:** A folder that a higher layer only implied got mode 755, a whiteout of nothing was listed, a device left the file below it, and an `/etc` that was a link was hidden.
- **Cause:** Each layer is unpacked alone, and overlayfs doesn't stack layers quite as if they were applied in order. The container's own top layer had an `/etc`.
- **Fix:** A cover of empty folders goes on top of the layers ([images](../images.md)). A device becomes a whiteout. The network's files are written into the mounted image.
- **Test:** `rare_forms_of_layer_give_what_they_describe` (crates/cli/tests/images/layers.rs), and checks/cases/image-odd-layers.
- **Cost:** One more walk of an image's layers, when a store first has them. Speed not measured.
