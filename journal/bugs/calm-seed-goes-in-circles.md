# calm-seed-goes-in-circles

Status: fixed
Class: B
Group: 23

- **Found by** a model, on d3f45d51. The program has no named pool. It is untraced, and 0.5.0 wasn't tried.
- **Fix.** The check was wrong, and the run was only slow: a sink with jobs of up to 2.5 s wrote pages of a few bytes, for over two virtual hours. Over half of its 600,000 steps were
  renewals of leases. Up to 1,000 of those for each lease that has passed no longer count as steps. The seed then ends, with every check on.
- **Test.** `offshoot-sim --seed 7701875`, and `--slow-links --seed 7500422`. They are too long for the gate.
