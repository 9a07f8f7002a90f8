# unexplained-cant-sync

Status: fixed

- **Found by:** a model, in the history check. See [two-roots](../two-roots.md).
- **How it showed:** A root that was cut off, replaced and paused failed with "can't sync" on a missing local file. It showed
  again once a root was stopped at its first syncs of a `write_files`, resumed by another on that machine, and woken with
  its store frozen.
- **Cause:** The file was a staged body, which the successor had published. The old root then asked the store for one second
  whether it was replaced, and took silence for a no.
- **Fix:** After a commit has failed, a root whose state is in object storage writes to its record. If that fails, because of a
  fence or an outage, that is the reason that it gives.
- **Test:** `a_root_that_cannot_ask_whether_it_was_replaced_does_not_blame_its_missing_files`
  (crates/cli/tests/runs/transfers/completions.rs).
- **Cost:** One more object for a failed commit. Speed not measured.
