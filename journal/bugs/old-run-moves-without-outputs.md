# old-run-moves-without-outputs

Status: open
Part: 1

- **Found by** a model, reading its fix of [new-machine-succeeds-without-outputs](new-machine-succeeds-without-outputs.md).
- **How it showed.** A run that 0.3.0 began can succeed on a machine that lacks its finished local outputs (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
