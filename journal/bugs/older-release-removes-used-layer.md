# older-release-removes-used-layer

Status: fixed

- **Found by:** a model, testing the fix of [paused-pull-blocks-other-runs](paused-pull-blocks-other-runs.md).
- **How it showed:** 0.3.0 and this release share an image store, and a layer is pulled a second time. A run of 0.3.0 then
  removes it under running commands, so a `once` command is lost.
- **Cause:** Each pull added its hash to the layer's seal, and 0.3.0 takes a layer with two for a damaged one.
- **Fix:** A pull that has been overtaken adds none. The one that names the layer leaves only its own.
- **Test:** `checks/cases/old-layer-keeps-cut-name`. Releases [no longer share unpacked layers](../rule-older-releases.md).
- **Cost:** One more sync, where an old seal was left.
