# reader-of-lost-files-keeps-slot

Status: fixed
Class: B
Group: 18

- **Found by** a model. With two or three kills in the last stage, a job of 4 s stalled in 4 of 7 runs, and two of those hadn't ended at 40 s.
  0.5.0 and 170afbc9 stalled in none of 6 and 7. The runs that ended had succeeded.
- **How it showed.** `status` has `second[4]/exec` in the slot, waiting for an input, while `second[4]/made/exec` waits for that slot.
  The reader gives way to nobody, so each step needs a standstill of its own.
- **Cause.** A reader gave way only once in its life. Since editions leave lost files as holes, it learns of a loss only in the slot, and so used
  that up at the first. The first guess was wrong: its supply does count as ended until it asks, but then goes back as it should.
- **Fix.** A reader gives way once for each of its inputs, and each lost engine starts that count again.
- **Test.** `crates/sim/tests/stories/named_pools/losses.rs`. Of its 200 pairs of losses, 15 stalled for 15 to 90 s before.
