# stalled-root-blocks-rolling-sink

Status: fixed

- **Found by** a model.
- **How it showed.** A root with its state in a bucket stands still while it publishes a local file. It holds a lock there,
  so the root that takes over waits, and then fails.
- **Cause.** The lock was held from the look at a file until after its syncs.
- **Fix.** A new root moves the old one's folder away, and waits for nothing. See [the entry](../replaced-roots-and-repeats.md).
  Other sinks still have [the same fault](stalled-root-blocks-other-sinks.md).
- **Test.** `a_root_that_stands_still_at_a_local_file_neither_holds_its_successor_up_nor_puts_it_back`.
