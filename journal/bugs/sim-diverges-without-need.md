# sim-diverges-without-need

Status: open

- **Found by** a model, while it fixed other bugs.
- **How it shows.** A linked `each` with a `repeatable` command that is retried, and loses its engine twice, can end as `diverged`. Seen in the simulator, with `--seed 900827`.
  It has no test yet.
- **Tried.** Nothing yet, and its cause has not been traced.
