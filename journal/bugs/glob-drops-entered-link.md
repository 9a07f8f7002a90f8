# glob-drops-entered-link

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** `**/*/current` left out a link called `current`.
- **Cause:** A link that a glob could enter was never a match itself.
- **Fix:** The walk looks into such a link first, and gives the link if nothing in it matches. Stored runs keep their old
  listing.
- **Test:** `a_link_that_a_glob_could_enter_is_a_match_if_nothing_in_it_is` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** Such a folder may be listed twice. Speed not measured.
