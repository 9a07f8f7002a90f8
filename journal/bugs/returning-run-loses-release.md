# returning-run-loses-release

Status: open
Part: 3
Summary: A restore forgets a waiting run of 0.3.0. Its `--key` brings it back on this release, although `--releases` has 0.3.0, so it fails if its program uses something that has changed.

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A restore forgets a waiting run of 0.3.0. Its `--key` brings it back on this release, although `--releases` has 0.3.0, so it fails if its program uses something that has changed.
- **Promise.** A run stays on the release that accepted it, and its key brings it back after a restore (docs/upgrading.md, UPG-6, REPL-7).
- **Likely cause.** `insert` in crates/service/src/queue/rows.rs gives a returning run the current `edition` and `release`, and not those of its state.
- **Test.** checks/open-bugs/tests/returning-run-loses-release, which is expected to fail.
