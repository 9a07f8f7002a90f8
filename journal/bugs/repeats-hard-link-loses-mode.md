# repeats-hard-link-loses-mode

Status: fixed
Class: A
Group: 21

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** wrong answer: 600 is saved as 644
- **Takes:** a repeat with another mode and a second name
- **Promise:** files.md: modes travel
- **Showed:** 3 of 3
- **0.4.0:** refuses it
- **Cause:** `sinks/src/repeats.rs`, `key`, leaves out the mode
- **Fix.** The mode is part of what makes a repeat, as it is for `tar`. A file that comes again with another mode fails the run, as other bytes do.
- **Test.** `checks/cases/repeats-hard-link-loses-mode`.
