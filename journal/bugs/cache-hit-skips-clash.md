# cache-hit-skips-clash

Status: fixed

- **Found by** a model, testing connectors.
- **How it showed.** Two items gave a cached command different files under one path, which must fail. It took the hit of an overlay
  of the same files, and the run exited with 0.
- **Cause.** Only laying the files out checks which items gave them, and the key left the items out.
- **Fix.** For a path that comes more than once, the key has the items that gave it.
- **Test.** `items_that_clash_fail_although_the_same_files_were_cached_as_an_overlay` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** 16 more bytes for each input file that an item gave. A command with such repeated paths misses when its items' numbers change.
