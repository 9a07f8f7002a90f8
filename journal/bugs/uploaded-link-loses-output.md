# uploaded-link-loses-output

Status: fixed

- **Found by:** a model, testing uploads to replicas.
- **How it showed:** An upload has a link that leads out of the folder of the run, and a sink writes through it. Replicas refuse
  `..` and absolute paths, but not this. With `--roots-on-hosts` the run succeeds, and the only copy of its output is removed
  with the folder of its root.
- **Cause:** Links were followed only for absolute paths in a shared folder.
- **Fix:** A relative path too must lead into the run's own folder or a shared one.
- **Test:** `a_link_may_lead_only_to_another_shared_folder` (crates/state/src/own_folder/shared_paths.rs).
- **Cost:** None measured.
