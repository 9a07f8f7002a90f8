# floor-passes-the-runs-time

Status: open
Part: 3
Summary: For a run that was cancelled and resumed, `status` can give a floor that is longer than the run took.

- **Found by** a model, in a promise check of f8c15f5d: `floor_seconds` was 98 and 85, where `seconds` was 74 and 62. Both runs had lost a root,
  [stood still](dormant-attempt-holds-up-reports.md) for over 40 s, and been cancelled and resumed. No other of the 46 runs showed it.
- **Guess.** The chain adds up attempts that were stopped, and that had overlapped.
