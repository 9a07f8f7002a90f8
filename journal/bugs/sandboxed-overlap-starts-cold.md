# sandboxed-overlap-starts-cold

Status: fixed

- **Found by:** a model, trying pipelines as a platform team would. A model worked on the fix.
- **How it showed:** Of three pull requests that overlapped in sandboxes, only one got main's `cache_folders`.
- **Cause:** Versions were filed under the path of the machine's slot. A command in a container never sees that: it works in `/offshoot`.
- **Fix:** In a container, all slots have the same versions. `same_path` takes no turns there.
- **Test:** `pull_requests_that_overlap_in_sandboxes_all_start_from_mains_folders_and_no_others` (crates/cli/tests/images/teams.rs).
- **Cost:** A slot that is new lays out all of the version. Commands with no container still start empty once in each slot.
