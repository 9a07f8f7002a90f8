# teams-open-by-default

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A service has tokens for two teams, and no --isolate. One team's token reads the other's log and answers
  its approval. Its program can also read the tokens.
- **Cause.** Without `--isolate`, commands run as the service's user, and nothing asked the operator to choose that.
- **Fix.** Tokens that name two teams need `--isolate` or `--teams-trust-each-other`. Without either the service doesn't
  start, and a team that is added later gets 403. Tokens with no team don't count, since the manual gives each person one.
- **Test.** `access::a_second_team_needs_the_operators_choice_at_the_start_and_later`, in `crates/cli/tests/service`.
- **Cost.** Such a service needs one more option. `backlog-starves-other-team`, `key-shared-across-teams` and
  `neighbour-fills-disk-ends-run` need it too.
