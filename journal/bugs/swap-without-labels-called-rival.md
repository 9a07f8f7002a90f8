# swap-without-labels-called-rival

Status: open
Class: C
Group: 22
Summary: On a disk that has neither extended attributes nor change times, a deployment that swaps its finished folder with the live one fails from its second run on, with "another run or program has replaced". With change times it can still, for a file that was written and published in one tick of the clock.

- **Found by:** a model, testing the fixes of 0.2.0.
- **How it shows:** On a disk without extended attributes, a deployment that swaps its finished folder with the live one fails
  with "another run or program has replaced", if the older file's change time equals its time of writing. Some disks keep only
  one time. On others a file from `file` can be written and published within one tick of the clock.
- **Cause:** The fix of [swapped-folder-called-rival](swapped-folder-called-rival.md) spared an old file only if it had a label.
- **Tried:** An old file with no label is now spared too, if its two times differ. Sparing it always was built and narrowed: where
  a rename isn't a change, that would hide a true rival which had staged its file before this run began.
- **Test:** `without_labels_a_deployment_may_swap_its_folder_with_that_of_an_earlier_run`
  (crates/cli/tests/runs/limits/file_systems.rs) covers the part that is mended. The rest is
  `checks/open-bugs/tests/swap-without-labels-called-rival`, which is expected to fail.
- **Cost:** Such a rival is missed on a disk with no labels that keeps both times, but doesn't count a rename as a change.
