# woken-run-holds-idle-engines

Status: open
Class: C
Group: 19
Summary: A run that is woken after an approval can hold as many idle engines as its finished items had.

- **How it showed.** Two items ran `on engine()` on a host, and their root was killed once. They finished, and the run gave up its place for an approval. After the answer one
  command ran for 8 s, and the events have one `engine_requested`. But the run's and the orchestrator's engine time both grew by 3 s each second. So it did in 0.4.0.
- **Likely cause.** By reading: each root asks ahead for the whole program's engines (`Broker::forecast`), since it doesn't yet know which items
  are done. It lets them go 10 s after the last want of their kind, plus the time of a start (`expire_foresight`).
