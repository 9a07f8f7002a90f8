# thread-limit-stalls-run

Status: open
Class: B
Group: 20
Summary: A run stood still once after the system had refused it threads. It didn't in 222 more runs.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
