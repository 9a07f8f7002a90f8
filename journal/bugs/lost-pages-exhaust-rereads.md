# lost-pages-exhaust-rereads

Status: open
Class: C
Group: 23
Summary: Where spools fail to read back one page in seven, a run can end as `over_limit` with room to spare.

Found by a model, with the simulator (seed 710027729).

**How it shows.** Where spools fail to read back one page in seven, a run ends as `over_limit`: "this item needs its file
again, which the spool couldn't keep". The quota is far from full.

**Cause.** Only partly traced. An `each` on the root seeks the middle of its item's file and then the file's start, in turn,
until it has reread the item 20 times. The root itself loses no page in most of those rounds, so the bytes are probably
lost by the engine that lends them. The file has about 80 pages of 4 bytes.

**Tried.** No fix. Two programs without linked items didn't show it.

**Test.** `open_bug_an_item_whose_file_is_lost_again_and_again_ends_the_run`, in `crates/sim/tests/stories/lost_pages.rs`, is
expected to panic. It has shown only in the simulator.
