# frozen-orphan-holds-locks

Status: fixed

- **Found by** a model.
- **How it showed.** A run's root is killed, so its command is frozen with a lock. `cancel` leaves it so, unless the program
  has a `finally`. The next run can't get the lock for two minutes.
- **Cause.** `cancel` wound up only a run with a `finally`.
- **Fix.** It also winds up one with `--orchestrator`, which gives up its dormant engines.
- **Test.** `checks/cases/frozen-orphan-holds-locks`.
- **Cost.** Such a `cancel` needs what `resume` does, such as the orchestrator's token.
