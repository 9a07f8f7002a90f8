# unlabelled-publish-goes-back

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** On a disk without extended attributes, a state is restored after its run has succeeded. `publish` then
  puts an earlier version over the last.
- **Likely cause.** without labels, `to_replace` (crates/storage/src/sinks/rolling/disk.rs:80-81) knows the shown index only
  from the naming mark. By inference, that goes with the staging area on success. The file then counts as an older one of the
  run's own.
- **Elsewhere.** `retain` uses this code too (not tried).
- **Tried.** Nothing yet.
- **A fix to try.** in a copied state with no label and no mark, replace the file only once the replay has given its bytes,
  and otherwise end as `diverged`.
- **Test.** `checks/open-bugs/tests/unlabelled-publish-goes-back`, which is expected to fail.
