# old-run-moves-without-outputs

Status: fixed

- **Found by:** a model, reading its fix of [new-machine-succeeds-without-outputs](new-machine-succeeds-without-outputs.md).
- **How it showed:** A run that 0.3.0 began can succeed on a machine that lacks its finished local outputs.
- **Cause:** 0.3.0 noted no landmarks, so a missing output was taken for one that a reader had removed.
- **Fix:** With a state in a bucket, a missing output is refused on any disk that has no staging area of the run.
- **Test:** `checks/cases/old-run-moves-without-outputs`.
- **Cost:** Such a run whose output was really taken away is refused too. The message says how to go on.
