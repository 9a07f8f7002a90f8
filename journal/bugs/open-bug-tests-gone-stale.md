# open-bug-tests-gone-stale

Status: open
Class: D
Group: 25
Summary: Three tests of open bugs give no verdict, and two miss their race.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
