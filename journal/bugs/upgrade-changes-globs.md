# upgrade-changes-globs

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A run of `e4f34fd` that was resumed left a file out, or called untouched files changed.
- **Cause:** Only the following of links went by the run's age.
- **Fix:** A glob is compiled for the run's edition, on disk, in object storage, and in `keep` and `emit`.
- **Test:** `each_edition_keeps_its_own_matches` (crates/filetree/tests/walks.rs). It can't be built without the fix, so
  the case's script is what was seen to fail.
- **Cost:** The old rules stay in the code, since a journal holds each listing.
- **Since 0.3.0** such a run [is refused](../upgrades.md) with nothing changed, and the old meaning is gone with its test.
  `crates/cli/tests/service/released.rs` tests the refusal.
