# uploaded-link-reads-other-file

Status: fixed

- **Found by:** a model, testing the clients.
- **How it showed:** `--upload current` sends a folder in place of the link `current -> apps/v2`. So `current/../config` reads
  the uploaded `config`, where `run` reads `apps/config`, with exit 0.
- **Cause:** Every link in a given path was followed.
- **Fix:** It is sent as a link, with the links and folders on its way, if what it leads to is uploaded too. If that isn't, see
  `lone-uploaded-link-has-other-parent`.
- **Test:** `a_given_link_stays_a_link_if_what_it_leads_to_is_uploaded_too` (crates/cli/tests/service/downloads.rs).
- **Cost:** An output below such a link is downloaded under its real path, as with `--upload .`.
