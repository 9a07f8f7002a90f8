# ready-counts-log-wait

Status: fixed

- **Found by** a model.
- **How it showed.** A service needs a second to start, and logs meanwhile. The root pauses for 6 s, within its lease. The wait
  for the root to take the log counts against the service, and the step fails.
- **Cause.** The wait for `ready` went by plain time.
- **Fix.** A round of probing doesn't count if the service's output waited for the log throughout. What is left is
  [service-grace-counts-log-wait](service-grace-counts-log-wait.md).
- **Test.** `a_services_wait_for_its_log_does_not_count_against_it`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
