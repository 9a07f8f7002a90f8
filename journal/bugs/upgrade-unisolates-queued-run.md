# upgrade-unisolates-queued-run

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** 0.3.0 with --isolate accepts a run, but has begun none with that option. If this release is then
  started without it, it runs that team's program as root with no sandbox. Needs root and slirp4netns.
- **Promise.** ISO-2.
- **Likely cause.** A form of queued-run-escapes-isolation. `keep_runs_isolated` in crates/service/src/queue/opening.rs goes by
  a setting that 0.3.0 never wrote to SQLite.
- **Tried.** The service now goes by the state of the last run that 0.3.0 began, and refuses to start if that was isolated
  (`checks/cases/upgrade-keeps-queued-runs-isolated`). If it began none, nothing in its data tells.
- **Fix.** [The rule for older releases](../rule-older-releases.md): without `--isolate`, such a run starts only if its team is the service's only one, which could give itself those rights anyway.
- **Test.** `checks/cases/upgrade-unisolates-queued-run`.
