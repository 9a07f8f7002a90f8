# kube-restart-ends-runs

Status: fixed

- **Found by** a model, which restarted a real kube-apiserver under twelve waiting runs.
- **How it showed.** 5 to 12 of them ended at once as `no_engine`. One gave "the orchestrator has yet to answer" as its reason.
- **Cause.** A server answers 403 until it has loaded its roles. That counted as a lasting refusal, which is kept for all
  runs for 30 s. And an engine that arrived late made the broker forget the reason of a lasting refusal, but not the refusal.
- **Fix.** An authorizer's 403 is a passing refusal. Admission's stay lasting, and keep their reason.
- **Test.** `a_server_that_has_yet_to_load_its_roles_is_asked_again`, in `crates/orchestrator/src/backend/kubernetes/refusal.rs`.
- **Cost.** A role that may list pods but not create them is reported at the run's deadline, where it was at once.
