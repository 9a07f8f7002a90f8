# live-told-more-than-saved

Status: fixed

- **Found by** a model.
- **How it showed.** After its process is killed, a `live` command with `restart` is told that files are saved which only its
  engine has. If that is then lost, the count goes back.
- **Cause.** The next process was told of its own engine's last checkpoint, which the root might lack.
- **Fix.** It starts only once the root has accepted that checkpoint. The root stores the backlog whatever its quota, so a
  reader that lags delays nothing.
- **Test.** `what_it_is_told_after_losing_its_process_is_saved_though_its_readers_stand_still`
  (crates/cli/tests/runs/faults/restarting.rs).
- **Cost.** The restart waits for a commit, and the backlog may pass `--spool`.
