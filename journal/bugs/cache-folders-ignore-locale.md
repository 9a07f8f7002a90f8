# cache-folders-ignore-locale

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** Under another `TZ`, `make` shipped what it had built in `cache_folders` for the last zone, and that was
  cached for the new one.
- **Cause.** The hash that says whether it is the same command had neither the run's locale nor the command's services.
- **Fix.** It has both.
- **Test.** `attempts::lasting::inputs_are_new_under_another_time_zone_or_service`, in `crates/cli/tests/runs`.
- **Cost.** Every input is dated now once after the upgrade. Speed not measured.
