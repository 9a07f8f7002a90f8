# plain-run-waits-for-forge

Status: fixed
Class: C
Group: 6

- **Found by** a model, testing [the rule for rights](../rule-rights.md). No release had it.
- **How it showed.** After an upgrade during its forge's outage, an approved run stayed `running` with no root, though its pipeline
  had no secrets or places.
- **Cause.** With no `branches`, and no note of the default branch, each root waited for a listing.
- **Fix.** Only a run that has a secret, or whose pipeline has `allow`, waits for that. For those it is the rule: their rights can't be known.
- **Test.** `a_run_with_no_secret_or_place_needs_no_word_from_its_repository`.
