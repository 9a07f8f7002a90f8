# image-stamp-skips-install

Status: open
Class: A
Group: 15
Summary: A build installs a file into its image's /etc, and notes that with a stamp in its `cache_folders`. The stamp comes back and the file doesn't, so the next run skips the step and gives another answer, with exit 0. In `HOME` the same file is noticed.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** wrong answer
- **Takes:** plain use
- **Promise:** cache.md: "left anything outside the folders ... don't come back"
- **Showed:** 3 of 3, and once for a sandbox's `/tmp`
- **0.4.0:** has no such check
- **Cause:** `folders/src/strays.rs:11` looks only in work, home and tmp, and not at the container's upper folder
- **Fix to try:** Count `Additions` as strays, also those of services' containers
- **Test.** `checks/open-bugs/tests/image-stamp-skips-install`.
