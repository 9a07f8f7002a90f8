# unit-gives-up-in-database-outage

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A replica starts 10 s before PostgreSQL, as after a common loss of power. Shown with a real systemd 252.
  The result: the unit is `failed` for good, so no accepted run is resumed until somebody starts it.
- **Cause.** At 0.3.0: crates/service/src/queue/mod.rs:131 exits within 15 ms. deploy/systemd/offshoot-serve.service has
  `RestartSec=1` and systemd's default limit of five starts in 10 s.
- **Fix.** The units have `StartLimitIntervalSec=0`.
- **Test.** None in the project, since it takes a real systemd.
- **Cost.** Not measured.
