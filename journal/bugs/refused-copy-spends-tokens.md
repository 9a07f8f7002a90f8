# refused-copy-spends-tokens

Status: open
Class: C
Group: 11
Summary: A refused `resume` of a copy keeps the original from thawing its `once` command.

- **Found by** a model.
- **How it showed.** A refused `resume` of a copy keeps the original from thawing its `once` command.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/refused-copy-spends-tokens`, which is expected to fail.
