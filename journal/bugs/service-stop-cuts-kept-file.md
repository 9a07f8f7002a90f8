# service-stop-cuts-kept-file

Status: fixed

- **Found by** a model.
- **How it showed.** A service written as `server | tee log` loses its reader to the same SIGTERM, and dies of SIGPIPE while it
  saves. Its half-written file is kept, with exit 0.
- **Cause.** Every process got SIGTERM at once, and any end within the grace was accepted.
- **Fix.** A pipeline's later stages are left to end with their input. An odd status fails the step if a file that is given has
  changed since the signal.
- **Test.** `a_service_saves_its_files_whole_or_fails_the_command`, in `crates/commands`.
- **Cost.** A stage that ignores the end of its input is stopped half a grace later.
