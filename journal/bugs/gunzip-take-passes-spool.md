# gunzip-take-passes-spool

Status: open
Class: C
Group: 23
Summary: From a command, `gunzip | take` ends as `over_limit` where 0.4.0 passed.

- **Found by** a model, on 0.5.0.
- **More** is in [rule-gates](../rule-gates.md).
- **Test.** None yet.
