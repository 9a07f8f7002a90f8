# lost-item-waits-behind-finished

Status: fixed
Class: B
Group: 8

- **Found by** a model. With half of `--spool` unread, one kill made a job of 16 s take 455 s, beside idle engines.
- **Cause.** An engine takes no more items while it has too many results to hand in, and those waited for the lost item. Lost items were also started
  only as the join came to each, since the items queued in the pool counted against the width. Meanwhile later ones filled the new engine too.
- **Fix.** Results that wait keep only later items off their engine. If the pool keeps to the width itself, all lost items go to it at once.
- **Test.** The story `a_lost_item_gets_a_slot_before_later_ones_have_handed_in_their_results`, which failed first.
