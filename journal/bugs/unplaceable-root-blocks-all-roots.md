# unplaceable-root-blocks-all-roots

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** With `--roots-on-hosts`, one run whose release no host has keeps all of its replica's later runs from
  starting.
- **Likely cause.** crates/orchestrator/src/roots/mod.rs:95-101 keeps the line's lock while the answer is `Full`, which also
  stands for "no host suits" (backend/hosts/mod.rs:159).
- **Elsewhere.** none found.
- **Tried.** Nothing yet.
- **A fix to try.** a line for each release, and a deadline when no host suits.
- **Test.** `checks/open-bugs/tests/unplaceable-root-blocks-all-roots`, which is expected to fail.
