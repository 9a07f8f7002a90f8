# commit-after-failed-sync-trusted

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** Two large trees are staged, and the disk fails their write-back for a moment. The first tree's commit
  reports that. In a run that has had a `once` command, the second tree's commit is still made, hears of no failure, and
  acknowledges files of zeros.
- **Cause:** Linux reports a failed write once to each descriptor, and not at all to one that is opened after somebody has heard
  of it.
- **Fix:** A failed `syncfs` is remembered. Each written file keeps a descriptor until its sync. An upload to a service watches
  its disk by itself. See journal/proof-before-acknowledging.md.
- **Test:** `no_sync_of_a_disk_succeeds_after_one_has_failed` (crates/os/src/staging.rs), and
  `a_failed_write_to_a_closed_file_is_noticed_though_another_process_has_synced_it` (crates/cli/tests/runs/saving/disks.rs).
- **Cost:** Up to 256 more descriptors. Speed not measured.
