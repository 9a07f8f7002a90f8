# replaced-binary-burns-queue

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** Once the service's program file was replaced or removed, every run spent its resumes.
- **Cause:** Roots were started by that path.
- **Fix:** They are started from the running copy, as engines are. Only Linux has one.
- **Test:** `a_service_whose_program_file_is_removed_still_starts_roots` (crates/cli/tests/service/interruptions.rs).
- **Cost:** None; speed not measured.
