# key-shared-across-teams

Status: fixed

- **Found by:** a model, testing by following up leads. A model worked on the fix.
- **How it showed:** A second team's `submit --key` ran nothing, and downloaded the first team's outputs.
- **Cause:** Keys were common to all teams.
- **Fix:** A key is stored with its team. Keys of earlier releases still match within the team of their run.
- **Test:** `each_team_has_its_own_keys_and_a_token_named_like_a_team_is_not_in_it` (crates/cli/tests/service/repeats.rs).
- **Cost:** None; speed not measured.
