# odd-names-overwrite-artifact

Status: open
Class: A
Group: 12
Summary: Two artifacts whose names differ only in bytes that aren't UTF-8, as Latin-1 names do, get one name. One is lost, with no word.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** loss of an artifact
- **Takes:** names that aren't UTF-8
- **Promise:** REP-5
- **Showed:** 3 of 3
- **0.4.0:** no artifacts
- **Cause:** `commands/src/attempt/reports/mod.rs:109`, `from_utf8_lossy`
- **Fix to try:** Escape such bytes
- **Test.** `checks/open-bugs/tests/odd-names-overwrite-artifact`.
