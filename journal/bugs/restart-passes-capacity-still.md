# restart-passes-capacity-still

Status: fixed
Class: B
Group: 19

- **Found by** a model.
- **How it showed.** An orchestrator restarts while a host and the root on it are away for 6 s, which is within the lease. It
  grants their capacity to another run, so twice as many engines work as `--capacity` allows.
- **Likely cause.** crates/orchestrator/src/backend/hosts/mod.rs:28. It gathers for 3 s, and never takes an excess back.
- **Elsewhere.** quotas (read).
- **Mind.** never take back an engine with a `once` or `live` command, since a restart fails no run (ORCH-1).
- **Fix.** While more engines work than a limit allows, their runs are asked for the newest, but for no more than this orchestrator has granted. A run keeps one with a `once` or `live` command, and then the next is asked for after 5 s. Work on those engines is redone.
- **Test.** `what_was_granted_while_others_were_away_is_given_back_and_no_more` (crates/orchestrator/tests/model/holders.rs).
