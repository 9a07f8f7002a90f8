# upgrade-mixes-shells

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A run of `e4f34fd` that was resumed got strict bash, lost its scripts' indentation, and ran every item
  of an `each` whose reader had stopped. One output mixed both meanings, or the run could never finish.
- **Cause:** The edition reached globs and files, but not commands or `each`.
- **Fix:** In such a run, scripts keep their text and run under `sh -e -c`, and an `each` with commands stops with its
  readers.
- **Test:** `scripts_keep_their_shell_and_an_each_still_stops_with_its_reader` (crates/cli/tests/service/released.rs), on a
  state that `e4f34fd` left.
- **Cost:** The old behaviours stay in the code, for those runs only.
- **Since 0.3.0** such a run [is refused](../upgrades.md) with nothing changed, and the old meaning is gone with its test.
  `crates/cli/tests/service/released.rs` tests the refusal.
