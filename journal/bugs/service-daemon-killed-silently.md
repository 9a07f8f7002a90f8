# service-daemon-killed-silently

Status: fixed

- **Found by** a model.
- **How it showed.** A service's start script puts the server in the background, and exits with 0 just after `ready` has passed.
  Offshoot then kills the server, says nothing, and lets the command go on without it. Tests that skip without their server pass,
  and the run exits with 0.
- **Cause.** Any exit with 0 after `ready` was taken for a shutdown by the command.
- **Fix.** All that a service leaves gets the grace. If any of it is still there then, the step fails.
- **Test.** `a_service_that_leaves_its_server_behind_fails_the_command`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
