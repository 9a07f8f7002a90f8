# backlog-starves-other-team

Status: fixed

- **Found by:** a model. A model worked on the fix.
- **How it showed:** With 60 of one team's runs waiting for four engines, another team's run ended as `no_engine`.
- **Cause:** The orchestrator knew no teams, and served the oldest run first.
- **Fix:** A run's `hello` names its team, and the team that holds the fewest engines is served first. That rule alone fails in
  four ways, each found by reasoning and now a test:
  - With one engine, all teams hold none when it falls free, and age would decide again. So equals take turns.
  - A run with part of its engines always holds more than a stream of small runs. So a team's first run gathers by age.
  - An engine given up to end a deadlock would go back to the team that gave it. So age decides until that request is met.
  - A team's one large run would lose work to another team's many small ones. So teams' totals are compared.
- **What that missed:** Age alone still decided which stuck run gave way, so each run of a backlog in turn took the engines that
  another team's nested run had gathered. Behind 30 runs it waited 10 to 36 times a run's work, in 20 of the modelled shapes.
  Now a run that ends puts its team's younger runs behind other teams' runs. The order changes only when a run ends, so it
  still ends deadlocks, and a run is put back only once for each older run of its team.
- **Rejected:** A fixed turn for each run, as in fair queueing. It needs none of those rules, but shares starts and not engines.
- **Tests:** crates/orchestrator/tests/model/teams.rs and scarcity.rs, and `a_teams_backlog_on_the_engines_lets_another_team_in` in
  crates/cli/tests/service/teams.rs.
