# missing-secret-takes-services

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A submitter lacks the variable that a secret names, as a fork's job does. The run is given the service's
  own variable of that name.
- **Cause.** The root read any secret that wasn't sent from its own environment or disk.
- **Fix.** An unsent secret must be named by `--allow-secret`, or be a file below the run's working directory. The service
  checks that at the submission, and the root again, for take-overs and for runs that were queued before. A run that an
  earlier release had begun goes on as it did.
- **Test.** `access::a_run_gets_a_secret_of_the_services_only_if_its_team_is_allowed_that_one`, in
  `crates/cli/tests/service`.
- **Cost.** A service that lends secrets must name them.
