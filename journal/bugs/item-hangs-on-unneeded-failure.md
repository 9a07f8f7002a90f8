# item-hangs-on-unneeded-failure

Status: open
Part: 2
Summary: The items of an `each` take the first record of a command's output, which has a bad line further on. The command has ended, and nobody needs that line. The run neither ignores it nor fails: it stands still for ever.

- **Found by** a model.
- **How it showed.** The items of an `each` take the first record of a command's output, which has a bad line further on. The
  command has ended, and nobody needs that line. The run neither ignores it nor fails: it stands still for ever.
- **Likely cause.** an item finishes only once it has seen how an unrepeatable outer stream ends
  (crates/core/src/execution/each.rs:177-181, each/joining.rs:251). That stream holds its failure until it is needed or
  unwanted (execution/demand.rs, `review_held`). The `each` keeps it for later items, so it is neither.
- **Elsewhere.** the outer stream is a search with `stop_early` in which an unneeded item has failed, even with `repeatable`
  commands. item-waits-for-endless-producer is the same wait for a command that never ends, which the manual admits. Here the
  command has ended.
- **Tried.** Nothing yet.
- **A fix to try.** let an item finish on the attempt that it read, once that attempt has succeeded. Or let a held failure
  count as the stream's end for that purpose.
- **Test.** `checks/open-bugs/tests/item-hangs-on-unneeded-failure`, which is expected to fail.
