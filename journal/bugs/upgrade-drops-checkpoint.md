# upgrade-drops-checkpoint

Status: fixed

- **Found by:** a model, testing the upgrade from 0.3.0.
- **How it showed:** A run of 0.3.0 is resumed by 0.4.0. A command with `reports`, `cache_folders` or `dependency_folders` loses
  its saved checkpoint, and starts again from nothing.
- **Cause:** Those options became part of the cache's key, and so of the digest that a checkpoint is saved with.
- **Fix:** That digest leaves them out, as before.
- **Test:** `options_have_the_digest_that_checkpoint_files_are_saved_with` (crates/core/src/execution/command/basis.rs).
- **Cost:** None.
