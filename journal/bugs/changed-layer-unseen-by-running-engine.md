# changed-layer-unseen-by-running-engine

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A file goes from an unpacked layer while an engine holds the image. The next command gives a wrong
  result, which is cached under the image's digest.
- **Likely cause.** crates/commands/src/container/mod.rs:50 and attempt/image.rs:81 ask only `stands`
  (crates/images/src/store.rs:57), which looks at each layer's top folder.
- **Elsewhere.** a pool's engines, and a store that is being deleted as a command ends.
- **Tried.** Nothing yet.
- **A fix to try.** compare the whole seal again before a result goes into the cache.
- **Test.** `checks/open-bugs/tests/changed-layer-unseen-by-running-engine`, which is expected to fail.
