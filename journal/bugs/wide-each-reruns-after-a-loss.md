# wide-each-reruns-after-a-loss

Status: fixed
Class: B
Group: 8

- **Found by** [a run at full size](../where-the-time-goes.md), of 8,000 builds whose files were read only after the last. One lost engine ran them all again.
- **Cause.** [Lineage](../lineage-of-items.md) gets a quarter of the memory for work, and then its oldest records went. A lost chunk with no record sent the whole `each` back.
  Also, a lost chunk took with it every other reference in its page of the spool.
- **Fix.** The oldest items' chunks are fetched before their records go, and a lost chunk leaves only a hole in its page. See [the design](../one-loss-in-a-wide-job.md).
- **Cost.** Unread output beyond half of the lineage's share passes through the engine of the `each`, and lies in its spool.
- **Tests.** The story `a_loss_among_more_items_than_can_be_remembered_costs_only_its_own`, which failed first, and `a_lost_chunk_takes_no_other_from_its_page`.
  What is left is in [loss-reruns-bystanders](loss-reruns-bystanders.md).
