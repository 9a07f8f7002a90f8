# token-named-like-team

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** A token with no team, named like a team, was given that team's cached results.
- **Cause:** Its name was used as its team.
- **Fix:** If another line of its file has that team, its own is `NAME (alone)`. No team in a file can have a space.
- **Test:** `each_team_has_its_own_keys_and_a_token_named_like_a_team_is_not_in_it` (crates/cli/tests/service/repeats.rs).
- **Cost:** Such a token starts with an empty cache.
