# interpreter-skips-awaited-stream

Status: open
Class: D
Group: 25
Summary: The interpreter of `checks/meaning` never works out a stream that only an `after:` names, so it expects success where the run rightly fails. Only that check is wrong.

- **Found by** the seed 773301003, [one of 3,000](../last-checks-5c47ee55.md).
