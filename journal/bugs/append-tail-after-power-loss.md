# append-tail-after-power-loss

Status: limit

- **Found by** a model.
- **How it showed.** On ext4, the visible file can end in zeros until `resume` (crates/sinks/src/append.rs:278). Seen
  twice with `load/durability`.
- **Likely cause.** Not traced. The one tail that was measured, of 3,377 zeros, is shorter than a block. So ext4 probably saved
  the file's new length before the bytes that were added to its last block.
- **Tried.** Nothing was built. A sync with each write would only narrow the gap. Replacing the file at each commit would cut off
  readers that follow it, and copy all of it each time. The bytes are safe in the state folder meanwhile.
- **Why it stays.** Any appender can meet this, as PostgreSQL does at the tail of its log. `resume` mends it, and `publish` gives whole versions.
- **Test.** None.
