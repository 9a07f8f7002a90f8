# missed-glob-misses-linked-read

Status: open
Class: A
Group: 22
Summary: A `try` finds nothing for a glob that passes through a link. A file then appears behind that link, and the run reads it by its real name, with exit 0.

- **Found by** a model, as what the fix of [missed-glob-acts-before-failing](missed-glob-acts-before-failing.md) left.
- **Cause.** A read is matched only by the names that it has met.
- **A fix to try.** Have the walk report each link that it enters, and note the rest of the glob as missed at that link's target.
- **Test.** `checks/open-bugs/tests/missed-glob-misses-linked-read`, which is expected to fail.
