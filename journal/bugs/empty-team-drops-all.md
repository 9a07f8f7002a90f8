# empty-team-drops-all

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** `cache drop --team ""`, as with an unset variable, emptied a local cache without `--all`.

**Cause.** Entries of local runs have an empty team.

**Fix.** An empty `--team` is refused.

**Test.** `checks/cases/empty-team-drops-all`.

**Cost.** None.
