# lone-token-inherits-team

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** With --isolate, a token called `build` that has no team is kept apart from the team `build` only while
  the file has a line of that team.
- **Cause.** Whether a lone token was `NAME` or `NAME (alone)` was worked out from the other lines, each time that the file
  was read.
- **Fix.** The database records whether a name first belonged to a team or to a lone token, and a move to replicas takes that
  along. A later lone token is `NAME (alone)` for good. A later team is refused, unless the lone token's own line joins it.
  Always adding `(alone)` was rejected, since every lone token would lose its keys and groups at the upgrade.
- **Test.** `access::a_lone_token_never_becomes_the_team_that_had_its_name`, in `crates/cli/tests/service`. The next test
  there has the other direction.
- **Cost.** One transaction when the file has a new name.
