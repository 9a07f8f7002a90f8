# masking-spoils-tar-artifact

Status: open
Class: A
Group: 12
Summary: An artifact is a plain tar of logs, and one of them has a secret. Masking shortens the archive, so the files after that one can't be read, and nothing says so. The archive that is saved for `shell` is masked at its full length.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** loss of an artifact's other files
- **Takes:** a secret in a plain tar
- **Promise:** REP-5, loosely: it is masked as promised, but spoilt in silence
- **Showed:** 2 of 2
- **0.4.0:** no artifacts
- **Cause:** `commands/src/attempt/reports/mod.rs:165` uses the mask that shortens
- **Fix to try:** `Mask::keeping_length` for what isn't text
- **Test.** `checks/open-bugs/tests/masking-spoils-tar-artifact`.
