# append-tail-after-power-loss

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** On ext4, the visible file can end in zeros until `resume` (crates/storage/src/sinks/append.rs:278). Seen
  twice with `load/durability`.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
