# passing-items-jam-a-pool

Status: fixed

- **How it showed.** 60 local files, of which the last three have 20 MB, went through `cat` on a pool of 4 with `--spool 8MiB --memory 64MiB`. In input order that takes 2 s.
  With large files first it had begun 13 commands after a minute. A `weight` could do the same. No byte was wrong.
- **Cause.** The items that had passed others held every slot, and their output had no room to wait its turn. After a lease one gave way. But it took that slot again
  as soon as one earlier item had finished, since the `each` still held the next. So each earlier item cost a lease.
- **Fix.** A pool in which that has happened keeps input order from then on, and also waits for items that are held: `placement/passing.rs`.
- **Test.** `items_that_passed_others_jam_a_pool_only_once`.
- **What remains.** The first jam still costs a lease, and the slots of the other early items stay idle until their turn. Always keeping one lane free of such items would
  save the lease. That changes the schedule of every ranked pool, and hasn't been measured.
