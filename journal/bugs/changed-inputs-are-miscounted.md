# changed-inputs-are-miscounted

Status: fixed
Class: C
Group: 15

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Misleading message
- **Promise:** cache.md, "Its log says what came back"
- **Showed:** 2 of 2; once "3 of the inputs differ" for a step with two files
- **0.4.0:** Yes
- **Cause:** `crates/folders/src/visit.rs:321,350` prints the length of `changed`, which is more than the edited inputs
- **Fix.** It counts the files and links that differ, and not all that are dated anew.
- **Test.** `checks/cases/changed-inputs-are-miscounted`.
