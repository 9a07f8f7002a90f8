# killed-root-leaves-cache-upload

Status: open
Class: C
Group: 15
Summary: A killed root's unfinished upload to a cache in a bucket isn't aborted (from reading, not yet shown).

- **Found by** a model, reading its fix of [killed-roots-pass-cache-limit](killed-roots-pass-cache-limit.md).
- **How it showed.** A killed root's unfinished upload to a cache in a bucket isn't aborted (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** `checks/open-bugs/tests/killed-root-leaves-cache-upload`, which is expected to fail.
