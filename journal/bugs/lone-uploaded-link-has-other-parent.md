# lone-uploaded-link-has-other-parent

Status: fixed

- **Found by** a model, fixing `uploaded-link-reads-other-file`.
- **How it showed.** `--upload current` sends a folder in place of the link `current -> apps/v2`, if `apps/v2` isn't uploaded
  too or the link is absolute. So `current/../config` reads an uploaded `config`, where `run` reads `apps/config`, with exit 0.
- **Promise.** SVC-9.
- **Likely cause.** `Packing::of_given` (crates/service/src/given_links.rs) can't keep such a link, and doesn't tell the run
  that `..` in that folder must fail.
- **Fix.** A path goes at its real place, with the links that lead to it. See [the rule for uploads](../rule-uploads.md).
- **Test.** `a_path_goes_at_its_real_place_with_the_links_that_lead_to_it` (crates/cli/tests/service/uploads.rs).
