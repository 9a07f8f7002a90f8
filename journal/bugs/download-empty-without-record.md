# download-empty-without-record

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** Once a run's state had been removed, its download was empty, with exit code 0.
- **Cause:** A missing record was taken for a run that had yet to start.
- **Fix:** A run that has run and lacks its record or its folder gives 409.
- **Test:** `a_run_whose_record_is_gone_gives_no_empty_download` (crates/cli/tests/service/downloads.rs).
- **Cost:** Its outputs can then be had only from the service's disk.
