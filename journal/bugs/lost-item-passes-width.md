# lost-item-passes-width

Status: fixed
Class: B
Group: 8

- **Found by** a model. Under `width: 1`, a lost item ran again beside a later one.
- **Cause.** The head never waited for a place, since later items may be waiting for it.
- **Fix.** A finished item that has to run again is parked while there is no place, like one that waited for its sink. The first later item then gets the whole spool,
  and gives way if that isn't enough. The last one gives way if they all stand still for a lease.
- **Cost.** A lost item waits for a running one to end.
- **Limit.** A `once` or `live` command can't give way. So a lost item starts beside items with `once` if none of them has worked for a lease or their output has no more room, and beside any with `live`.
- **Tests.** The story `a_lost_item_waits_for_a_place_in_the_width` and the seed `later_items_that_stand_still_give_way_to_a_lost_one`, which failed first, and
  `a_lost_item_takes_the_place_of_one_whose_output_has_no_more_room`. `lost_items_run_again_at_once_and_side_by_side_within_the_width` no longer excuses it.
