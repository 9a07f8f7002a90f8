# short-spool-idles-last-slot

Status: fixed
Class: C
Group: 18

- **Found by** a model, in every run of the test's program, where 0.5.0 does the same. Ten of 840 generated programs passed a minute, all with spools
  of 16 to 32 MiB, and not all were traced. One with three slots crawls like this, where 170afbc9 ended as `over_limit`.
- **How it showed.** Seven packs of 40 MB in all, each with a `sort_by` after its `filter`, start 15 s apart under `--memory 64MiB --spool 32MiB`.
  With `--spool 1GiB` the run takes 2 s. `status` says that the pool has no free slot. The results are right.
- **Cause,** by reading. The waiting commands' inputs use up the room to run ahead, so none ends. A reader whose input hasn't ended never
  gets the last slot (`placement/admission.rs`), so each waits until the pool counts as standing still.
- **Fix.** A reader whose input has no more room waits for a slot as any other does, once only built-ins on the pool's own engine are left to give the rest.
- **Test.** `a_reader_gets_the_last_slot_once_only_built_ins_are_left_to_give_its_files`, in `crates/sim/tests/stories/named_pools/slots.rs`. It took 90 s of virtual time before.
