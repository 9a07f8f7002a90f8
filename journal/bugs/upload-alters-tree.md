# upload-alters-tree

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** An upload lost setgid and sticky bits and the time 0, and links' targets were tidied. Downloads did
  likewise.
- **Cause:** The library's defaults.
- **Fix:** Targets are written literally, and modes and times are set exactly. An upload keeps a file's setuid bit too: only
  the service's user can enter a run's folder. A download drops it, as `write_files` does.
- **Test:** `special_modes_link_targets_and_early_times_go_up_and_come_back` (crates/cli/tests/service/downloads.rs).
- **Cost:** None; speed not measured.
