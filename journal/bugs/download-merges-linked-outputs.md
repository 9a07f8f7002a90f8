# download-merges-linked-outputs

Status: fixed

- **Found by:** a model, testing the clients.
- **How it showed:** A run writes `current/app` and `v2/app`, and the submitter's `current` is a link to `v2`. `run` refuses
  that, but `submit --download` puts one over the other, with exit 0. It overwrites a source of the run in the same way.
- **Cause:** A download follows the submitter's links, which the run never saw, and didn't note which real places it had
  written.
- **Fix:** It notes the real place of each file that it writes, and of each that the service says the run has read. It fails
  before it writes to one of them by another path.
- **Test:** `a_download_fails_if_the_submitters_link_makes_two_outputs_one_file` and
  `a_download_spares_a_source_to_which_the_submitters_link_leads` (crates/cli/tests/service/downloads.rs).
- **Cost:** One more request, for which the service reads the run's journal, and two paths in the client's memory for each file.
  Speed not measured.
