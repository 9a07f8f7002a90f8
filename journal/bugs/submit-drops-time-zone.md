# submit-drops-time-zone

Status: fixed

- **Found by:** a model.
- **How it showed:** Commands get the caller's `TZ` under `run`, but the service's under `submit`, so dates differ.
- **Cause:** A submission had the submitter's umask, but not the locale.
- **Fix:** It has both, and the run's first root records them.
- **Test:** `checks/cases/submit-drops-time-zone`.
- **Cost:** Commands no longer get the service's `TZ` and `LANG`.
