# recut-stream-never-acknowledged

Status: fixed

- **Found by:** a model, testing the run's state. A model worked on the fix.
- **How it showed:** If the result of an `each` with commands is cut up anew for a second one, nothing is acknowledged
  before the input's end, and `stdin()` fills the spool.
- **Cause:** A cut needs a barrier of the first to fall where an item of the second ends.
- **Tried:** Nothing was built. Storing the first one's outputs would make the stream deterministic, but stored streams
  are never removed, so an endless run would only fill the disk instead. A real fix has the cutter keep its unfinished
  item in a checkpoint, which may be far over their limit of 64 KiB.
  A second model weighed storing that output as a `live` command's is, which is dropped as it is read. But nothing can be
  followed before its item has ended, so an item that gives more than the spool, or a later reader with no checkpoint, would
  end runs as `over_limit` that work today. [finished-reader-stops-acknowledging](finished-reader-stops-acknowledging.md) is akin.
  The first case began to pass when that limit rose from 16 KiB: a piece then ended near enough to the end of a batch
  once in 21 MB, by chance. With `skip(500)` between equal pieces none does, and 0 bytes are acknowledged as before.
- **Fix:** The first one's commands are stored (`plan/realigning.rs`), and what [retired items](../trimming.md#retiring-items) have
  stored is removed.
- **Cost:** Those outputs cross the root's disk, each must fit in the spool, and none is read before its command has ended.
- **Test:** `the_result_of_an_each_can_be_cut_anew_for_another` (crates/cli/tests/runs/limits/endless.rs).
