# indexes-still-grow

Status: open

Found by a model, by reading. See "What still grows" in [memory](../memory.md).

**How it shows.** The indexes of unread small pages, of checkpoints on disk and of started `once` commands grow outside
`--memory`, and each checkpoint lists the stamps of all its step's earlier output.

**Mended.** The order that starts a lost `each` again held all its checkpoints, about 12 MiB for each 20,000 saved items. They now follow it in
instalments (`execution/instalments.rs`), and `checks/soak/lost-each.sh` passes. Behind an endless source, the checkpoints and claims of
[retired items](../trimming.md#retiring-items) go.

**Left.** Other runs retire nothing, since their sources can be read again from any point. Old stamps can't be dropped by one engine alone:
both ends of a connection must give a position the same one.

**Test.** `open_bug_the_index_grows_with_the_items`, in `crates/core/src/checkpoints/leaves.rs`, is expected to panic. It shows the
index of checkpoints. The other parts have no test.
