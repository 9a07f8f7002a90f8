# output-pipe-withholds-folders

Status: fixed
Class: C
Group: 15

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** other promise (folders never come back, and the advice fails the step)
- **It takes:** plain use
- **Promise:** cache.md, incremental builds
- **Showed:** 2 of 2
- **In 0.4.0:** no such option
- **Cause:** `commands/src/attempt/lasting.rs:42` passes only `spec.pipes`, so `folders/src/strays.rs:20` takes an output pipe for a stray
- **Fix.** Both kinds of pipe are the engine's own.
- **Test.** `checks/cases/output-pipe-withholds-folders`.
