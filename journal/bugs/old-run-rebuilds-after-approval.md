# old-run-rebuilds-after-approval

Status: open
Part: 1

- **Found by** a model, reading its fix of [approved-build-not-deployed](approved-build-not-deployed.md).
- **How it showed.** A run that 0.3.0 began doesn't save a `repeatable` build before it asks for an approval, so it can deploy another (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
