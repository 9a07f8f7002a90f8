# systemd-restart-fails-runs

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** `systemctl restart` of the service fails a run that is between two commands. systemd removes the empty
  cgroups below a unit that stops, and the run's guard never makes its own again.
- **Cause.** systemd removes the empty cgroups below a unit that stops, and a guard made its own only once.
- **Fix.** Before each start, the guard makes again what has been removed, also between two steps of one attempt. A removal
  during the start counts as a shortage, which is tried again.
- **Test.** `checks/cases/systemd-restart-fails-runs`, which fails with 0.3.0.
- **Cost.** A `stat` for each hierarchy at each start. Not timed.
