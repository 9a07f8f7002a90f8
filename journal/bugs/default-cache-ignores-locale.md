# default-cache-ignores-locale

Status: fixed

- **Found by** a model, following up the manual's caveats.
- **How it showed.** A cached command inherited `TZ` and `LC_ALL`, and a run in another zone or locale was given its result.
- **Cause.** The key had only what the program gives a command.
- **Fix.** It has the run's `TZ`, `LANG`, `LANGUAGE` and locale categories, and `--reuse` compares them. Other names that start with
  `LC_` are left out, since terminals use them for what differs between logins.
- **Test.** `a_result_from_another_time_zone_is_neither_a_hit_nor_reused` in `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** Runs with different locales no longer share results.
