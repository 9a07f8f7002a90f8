# read-git-heeds-machine-settings

Status: fixed

- **Found by:** a model, testing `mounted` and `read_git`.
- **How it showed:** With `core.symlinks = false`, links came as plain files. With `i18n.logOutputEncoding = UTF-16`, all times were 1970.
- **Cause:** The machine's settings are kept for their logins, and these two weren't overridden.
- **Fix:** They are, the first only on Unix.
- **Test:** `the_machines_settings_change_no_link_or_time` in crates/cli/tests/runs/transfers/git.rs.
