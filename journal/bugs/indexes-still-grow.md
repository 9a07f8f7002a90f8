# indexes-still-grow

Status: fixed

- **Found by:** a model, by reading.
- **How it showed:** The indexes of unread small pages, of checkpoints on disk and of started `once` commands grew outside `--memory`.
  The order that starts a lost `each` again held all its checkpoints, about 12 MiB for each 20,000 saved items.
- **Fix:** Those checkpoints follow the order in instalments. Behind an endless source, [retired items](../trimming.md#retiring-items)
  leave nothing. Claims of `once` commands are in leaves that go to disk (`checkpoints/claims.rs`). The indexes of leaves and of pages
  are charged to the budget, and a run whose tables fill that ends as `over_limit`.
- **What failed:** That alone ended runs that only had a slow reader. Later items run ahead to half of `--spool`, 25 GiB by default, and
  at 64 MiB the index was full at 20. So the index now lowers the spool's quota, as a full disk does, and producers wait.
- **Measured:** With 42,000 and then 70,000 `once` commands in 64 MiB, the heap had 21 MB in use both times, but the peak rose from
  41 to 46 MiB. Holes explain half of that, and the rest wasn't traced.
- **Left:** [Stamps](stamps-grow-with-retries.md), which grow with faults and not with items. The index of checkpoints is
  [counted, but still grows](checkpoint-index-limits-items.md).
- **Tests:** `many_claims_take_little_memory_and_none_is_lost`, `the_index_of_leaves_on_disk_is_counted`,
  the stories of indexes in `lost_pages.rs` and `checks/soak/lost-each.sh`.
