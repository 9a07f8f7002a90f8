# service-crash-skips-always-step

Status: fixed

- **Found by** a model.
- **How it showed.** When a step fails because its service has crashed, the steps with `when: "failed"` and `when: "always"` don't
  run, so nothing is collected or released.
- **Cause.** A service's end abandoned the whole attempt.
- **Fix.** It fails the current step, as a timeout does.
- **Test.** `checks/cases/service-crash-skips-always-step`.
- **Cost.** None known. Time was not measured.
