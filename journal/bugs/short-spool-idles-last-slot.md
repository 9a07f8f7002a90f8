# short-spool-idles-last-slot

Status: open
Class: C
Group: 18
Summary: On a named pool of one slot, if waiting commands' `files` outgrow about half of `--spool`, each command starts only after one and a half leases, with the slot idle. Raise `--spool`, or give the pool two slots.

- **Found by** a model, in every run of the test's program, and in about 1 of 150 generated ones with spools of 16 to 32 MiB. 0.5.0 does the same.
- **How it showed.** Seven packs of 40 MB in all, each with a `sort_by` after its `filter`, start 15 s apart under `--memory 64MiB --spool 32MiB`.
  With `--spool 1GiB` the run takes 2 s. `status` says that the pool has no free slot. The results are right.
- **Cause,** by reading. The waiting commands' inputs use up the room to run ahead, so none ends. A reader whose input hasn't ended never
  gets the last slot (`placement/admission.rs`), so each waits until the pool counts as standing still.
- **A fix to try.** Give the last slot to a reader once nothing upstream of it can still want one.
- **Test.** `checks/open-bugs/tests/short-spool-idles-last-slot`.
