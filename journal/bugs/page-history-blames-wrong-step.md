# page-history-blames-wrong-step

Status: open
Class: A
Group: 14
Summary: History counts a step's wait for its input as its time, shows stopped and tolerated commands as successes, and gives no trend for a step with a retried item. So it names the wrong step as the one that has grown.

- **Found by** a model, on 0.5.0.
- **Test.** `checks/open-bugs/tests/page-history-blames-wrong-step`, which is expected to fail. It covers only the wait for input.
