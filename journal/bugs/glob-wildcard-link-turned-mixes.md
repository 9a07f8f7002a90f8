# glob-wildcard-link-turned-mixes

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A link after a wildcard, as in `apps/*/current/**`, was turned before a `resume`, which succeeded with
  files of both targets.
- **Cause:** Only links among a glob's fixed folders were journalled.
- **Fix:** The innermost link on the way to each match is journalled and checked in the same way.
- **Test:** `a_link_after_a_wildcard_must_keep_its_target` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** A look at each folder above a match, whenever the folder changes. Speed not measured.
