# exclude-above-base-ignored

Status: fixed

- **Found by:** a model, testing globs. A model worked on the fix.
- **How it showed:** `site/**/*.key` left nothing out of `site/public/**`.
- **Cause:** An exclusion was read with the glob's fixed folders only if it spelt all of them out.
- **Fix:** It is also matched against those folders' names, and what is left of it applies below them. It must name one of
  them, or `*/*` would drop everything. For the same reason it never takes one of them whole: `**/tmp/**` spares a project in
  `/var/tmp`. Stored runs keep their old listing.
- **Test:** `an_exclusion_may_be_written_from_above_the_fixed_folders` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** A changed meaning. Speed not measured.
