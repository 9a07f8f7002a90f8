# reader-of-lost-files-keeps-slot

Status: open
Class: B
Group: 18
Summary: Items have two commands on a named pool of one slot, and the second reads the first one's files. After the loss of that engine, a reader can take the slot while its files are gone, and commands then start one and a half leases apart. 0.5.0 recovered at once. Give the pool more slots.

- **Found by** a model. With two or three kills in the last stage, a job of 4 s stalled in 4 of 7 runs, and two of those hadn't ended at 40 s.
  0.5.0 and 170afbc9 stalled in none of 6 and 7. The runs that ended had succeeded.
- **How it showed.** `status` has `second[4]/exec` in the slot, waiting for an input, while `second[4]/made/exec` waits for that slot.
  The reader gives way to nobody, so each step needs a standstill of its own.
- **Cause.** Not traced. The test shows it on 8407505e, and didn't in 45 s on 98f3c315. Likely, the reader's supply counts as `Ended`, since its
  references have all come, so `free_slot_for_remaking` in `placement/admission.rs` passes it over.
- **A fix to try.** Count a supply with lost data as not ended, from the moment that its maker waits to run again.
- **Test.** `checks/open-bugs/tests/reader-of-lost-files-keeps-slot`, which tries up to 12 times.
