# repeats-hard-link-loses-mode

Status: open
Class: A
Group: 21
Summary: Two commands keep a file of one name and content, which `write_files` allows. The second has a hard link to its own, with a name that comes only once and mode 600. That is saved with the first command's mode, 644, and the run succeeds. 755 is lost in the same way.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** wrong answer: 600 is saved as 644
- **Takes:** a repeat with another mode and a second name
- **Promise:** files.md: modes travel
- **Showed:** 3 of 3
- **0.4.0:** refuses it
- **Cause:** `sinks/src/repeats.rs`, `key`, leaves out the mode
- **Fix to try:** Put the mode in the key, so that such a repeat is refused
- **Test.** `checks/open-bugs/tests/repeats-hard-link-loses-mode`.
