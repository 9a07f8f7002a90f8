# isolation-hides-upgraded-runs

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A service of the first 0.1.0 is upgraded and given --isolate, as the shipped unit does. Its runs have no
  team, so the token that submitted them gets 404, and can't download or cancel them.
- **Likely cause.** crates/service/src/queue/database/schema/2.sql:3 gives them the team '', which no token has, so
  `only_team` (isolation.rs) hides them from all that may submit.
- **Tried.** Nothing yet.
- **A fix to try.** give such runs to the token that the service had then, where that can be known. Don't open them to every
  team. A read token should still see them (not tried), so this may be judged no bug.
- **Test.** `checks/open-bugs/tests/isolation-hides-upgraded-runs`, which is expected to fail.
