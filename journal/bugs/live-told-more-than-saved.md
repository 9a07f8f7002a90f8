# live-told-more-than-saved

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** After its process is killed, a `live` command with `restart` is told that files are saved which only its
  engine has. If that is then lost, the count goes back.
- **Cause.** The next process was told of its own engine's last checkpoint, which the root might lack.
- **Fix.** It starts only once the root has accepted that checkpoint.
- **Test.** `checks/cases/live-told-more-than-saved`, which fails with 0.3.0.
- **Cost.** A reader that lags delays the restart.
