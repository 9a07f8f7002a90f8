# short-lease-overlaps-roots

Status: fixed
Class: B
Group: 10

- **Found by** a model. With `--lease 400ms`, a cut-off root's command ran beside its successor's for 0.43 s, and one on an engine for 0.28 s.
- **Cause.** A root's hold lasts at least a second, but a successor outwaited only the lease.
- **Fix.** With state in a bucket, the lease itself is raised to a second.
- **Test.** `a_successor_outwaits_the_shortest_hold_however_short_the_lease`.
