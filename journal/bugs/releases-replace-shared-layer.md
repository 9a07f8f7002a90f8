# releases-replace-shared-layer

Status: fixed

- **Found by** a model, testing the fix of [opaque-folder-loses-mode](opaque-folder-loses-mode.md). No release had it.
- **How it showed.** Runs of 0.3.0 and of this release used one image store, and a layer that empties a folder without listing it.
  Each kept replacing the layer under the other's command, until 0.3.0's run failed after a minute.
- **Cause.** Such a layer had a new kind of seal, so each release took the other's copy for damaged.
- **Fix.** Seals are as they were. If 0.3.0 has left a layer ambiguous, that copy stays, and another is unpacked beside it.
- **Test.** `an_ambiguous_layer_of_an_earlier_release_is_neither_used_nor_taken_from_it` (crates/cli/tests/images/store.rs).
- **Cost.** Such a layer is on the disk twice. An engine lists the folders of a layer that 0.3.0 has unpacked once more.

[The rule for older releases](../rule-older-releases.md) has since replaced that fix and its test.
