# live-output-lost-after-s3-commit-fails

Status: fixed

- **Found by** a model.
- **How it showed.** A store refuses to complete an object, which fails the run. What a `live` command prints as it is
  stopped is then in no output and no log, though a failing run is to keep it.
- **Cause.** No commit could follow a failed one with uploads, since the next root could revoke only the last.
- **Fix.** Stored streams follow it in an entry of their own kind, `Salvaged`, which a revocation leaves alone.
- **Test.** `checks/cases/live-output-lost-after-s3-commit-fails`, which also has the upload aborted before `resume`.
- **Cost.** The journal has one more kind of entry.
