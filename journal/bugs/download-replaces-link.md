# download-replaces-link

Status: fixed

- **Found by:** a model.
- **How it showed:** Where an output's path is a link to a private file, `run` writes through it. `submit --download` replaces
  the link with a file that all can read.
- **Cause:** A download followed no link in a path's last part.
- **Fix:** A file that is an output by itself goes where the submitter's links lead, as for `write`. Links that came with the
  download are never followed.
- **Test:** `an_appended_file_replaces_only_its_own_start_unless_it_may_replace_anything`
  (crates/cli/tests/service/downloads.rs).
- **Cost:** None.
