# paused-root-fails-command

Status: fixed

- **Found by** a model, on real processes. No release had it.
- **How it showed.** A root that was paused for over a lease 15 times during one of its own commands failed the run with "its engine has
  lost it too often". So did a `live` command with `restart`. A laptop's sleeps, or a starved machine with a short lease, are such pauses.
- **Cause.** The [bound on a command's losses](killed-guard-restarts-for-ever.md) counted those to a lapsed lease. One pause could cost
  several, since the guard refuses every start until the root's next beat.
- **Fix.** The root notes when it finds its last beat a whole lease old, and doesn't count the loss of an attempt from before then.
  Having the guard name the cause was rejected: it needs a new outcome in every place that handles a loss.
- **Test.** `pauses_of_the_root_never_use_up_the_losses_of_its_command`, in `crates/cli/tests/runs/attempts/forced_ends.rs`.
- **Cost.** Such losses need [a bound of their own](command-stalls-root-for-ever.md).
