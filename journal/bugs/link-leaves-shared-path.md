# link-leaves-shared-path

Status: fixed

- **Found by:** a model.
- **How it showed:** A link in a `--shared-path` lets `write` reach a folder outside it. Seen once.
- **Cause:** A path was compared with the shared folders only as it was written.
- **Fix:** A path in a shared folder is checked again where its links lead.
- **Test:** `a_link_may_lead_only_to_another_shared_folder` (crates/state/src/own_folder/shared_paths.rs).
- **Cost:** Links are resolved once more for such a source or sink.
