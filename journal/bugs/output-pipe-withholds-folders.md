# output-pipe-withholds-folders

Status: open
Class: C
Group: 15
Summary: The `cache_folders` of a command with `output_pipes` never come back: the engine's own pipe counts as something that the command left. The log advises removing it, which fails the step.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** other promise (folders never come back, and the advice fails the step)
- **It takes:** plain use
- **Promise:** cache.md, incremental builds
- **Showed:** 2 of 2
- **In 0.4.0:** no such option
- **Cause:** `commands/src/attempt/lasting.rs:42` passes only `spec.pipes`, so `folders/src/strays.rs:20` takes an output pipe for a stray
- **Fix to try:** Pass `output_pipes` too
- **Test.** `checks/open-bugs/tests/output-pipe-withholds-folders`.
