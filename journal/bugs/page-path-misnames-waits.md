# page-path-misnames-waits

Status: open
Class: A
Group: 14
Summary: The critical path calls some waits for an engine or an approval "before the run was resumed" or "after the last command". Its links may open another item's or attempt's log.

- **Found by** a model, on 0.5.0.
- **Test.** `checks/open-bugs/tests/page-path-misnames-waits`, which is expected to fail. It covers an engine with no command and a cancelled approval, and not the links.
