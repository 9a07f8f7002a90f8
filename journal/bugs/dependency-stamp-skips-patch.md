# dependency-stamp-skips-patch

Status: open
Class: A
Group: 15
Summary: A command patches one of its inputs, and notes that in one of its `dependency_folders`. The next run gets the note and a fresh input, and builds the unpatched code with exit 0. With `cache_folders` both runs are right.

- **Found by** a model, on 0.5.0.
- **Test.** `checks/open-bugs/tests/dependency-stamp-skips-patch`.
