# blocked-sigterm-ignores-cancel

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** A root that inherited a blocked SIGTERM ignored the service's cancel, and deployed.
- **Cause:** The mask was never cleared, and a sent signal counted as heard.
- **Fix:** Every process clears its mask as it starts, and the service cancels by a request.
- **Test:** `a_root_hears_a_signal_that_its_parent_had_blocked` (crates/cli/tests/service/endings.rs).
- **Cost:** None; speed not measured.
