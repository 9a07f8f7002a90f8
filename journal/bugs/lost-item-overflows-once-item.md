# lost-item-overflows-once-item

Status: fixed
Class: B
Group: 8

- **Found by** a model, in the fix of [lost-item-passes-width](lost-item-passes-width.md). No release had it.
- **How it showed.** Under `width: 1`, item 0 was lost with its reader. Item 1 had run a `once` command, and a plain command of it then gave 300 MB, with a `--spool` of
  100 MiB. The run ended as `over_limit`, where 0.5.0 finished.
- **Cause.** The lost item waited for item 1's place, item 1's output waited for the lost item, and an item with `once` can't give way.
- **Fix.** The lost item starts as soon as that output has to wait for its reader.
- **Cost.** It then passes the width, beside a command that stands still. It has finished before, so it starts no `once` command.
- **Test.** The story `a_lost_item_starts_beside_a_once_item_whose_output_has_no_more_room`, which failed first.
