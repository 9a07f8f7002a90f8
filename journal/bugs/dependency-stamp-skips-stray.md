# dependency-stamp-skips-stray

Status: open
Class: A
Group: 15
Summary: A command makes a new file outside its folders, and notes that in one of its `dependency_folders`. The next run gets the note without the file, and may give another answer with exit 0. Keep such a stamp in `cache_folders`, which notice the file unless it is outside the command's folders and container.

- **Found by** a model, as what remains of [dependency-stamp-skips-patch](dependency-stamp-skips-patch.md).
- **Cause.** `dependency_folders` come back whatever was left outside them, since nearly every build leaves something. A command with no
  container of its own can also write anywhere on its machine or pod, where nothing is looked for.
- **Weighed.** See [the rule](../rule-warm-builds.md).
- **Test.** `checks/open-bugs/tests/dependency-stamp-skips-stray`, which is expected to fail.
