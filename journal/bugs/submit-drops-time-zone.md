# submit-drops-time-zone

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Commands get the caller's `TZ` under `run`, but the service's under `submit`, so dates differ.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/submit-drops-time-zone`, which is expected to fail.
