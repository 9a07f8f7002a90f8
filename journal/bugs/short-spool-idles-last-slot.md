# short-spool-idles-last-slot

Status: open
Class: C
Group: 18
Summary: On a small named pool, if waiting commands' `files` outgrow about half of `--spool`, commands can start one and a half leases apart, with a slot idle. Raise `--spool`.

- **Found by** a model, in every run of the test's program, where 0.5.0 does the same. Ten of 840 generated programs passed a minute, all with spools
  of 16 to 32 MiB, and not all were traced. One with three slots crawls like this, where 170afbc9 ended as `over_limit`.
- **How it showed.** Seven packs of 40 MB in all, each with a `sort_by` after its `filter`, start 15 s apart under `--memory 64MiB --spool 32MiB`.
  With `--spool 1GiB` the run takes 2 s. `status` says that the pool has no free slot. The results are right.
- **Cause,** by reading. The waiting commands' inputs use up the room to run ahead, so none ends. A reader whose input hasn't ended never
  gets the last slot (`placement/admission.rs`), so each waits until the pool counts as standing still.
- **A fix to try.** Give the last slot to a reader once nothing upstream of it can still want one.
- **Test.** `checks/open-bugs/tests/short-spool-idles-last-slot`.
