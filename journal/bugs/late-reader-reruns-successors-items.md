# late-reader-reruns-successors-items

Status: open
Class: C
Group: 8
Summary: After the engine of an `each` is lost, its remaining items may run twice if a reader that starts late needs the first ones again.

- **Found by:** the simulator's bound on bystanders, in 1 of 6,000 seeds with only kills.
- **How it shows:** The `each` is in a `try` on another engine, and its output is read once `ok` is known. The successor carries on from its
  checkpoint and runs the remaining items. Only then does the reader ask for the start, which was lost, and every item runs again.
- **Cause:** A step waits to hear where its readers are before it starts from a checkpoint, but one that has yet to start says nothing.
- **Test:** The story `open_bug_a_late_reader_reruns_the_items_of_a_successor`. `check/bystanders.rs` excuses it.
