# killed-finally-revives-failed-run

Status: fixed
Class: A
Group: 2

- **Found by** a model, on bf8c07d9.
- **How it showed.** A served run had failed its tests, and its root was killed during `finally`. The next root ran the tests again, deployed and succeeded.
- **Cause.** Nothing journalled how `main` had ended. The same held with no `finally`, while the other commands were being stopped.
- **Fix.** The ending is journalled with its request, and a root of the same request only winds up: [the rule](../rule-failed-stays-failed.md).
- **Cost.** One sync before `finally`, and one when a run fails that a service or an outage could restart.
- **Test.** The case of this name, the first two stories in crates/sim/tests/stories/standing.rs, and the simulator's `check_ending_stands`.
