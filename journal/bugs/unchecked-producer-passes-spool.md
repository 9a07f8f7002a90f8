# unchecked-producer-passes-spool

Status: open
Class: C
Group: 23
Summary: A `check: false` producer larger than `--spool` ends as `over_limit` where a checked one succeeds.

- **Found by** a model.
- **How it showed.** A `check: false` producer larger than `--spool` ends as `over_limit` where a checked one succeeds. Seen
  twice.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/unchecked-producer-passes-spool`, which is expected to fail.
