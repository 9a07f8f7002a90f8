# wide-run-keeps-scarce-host

Status: fixed
Class: C
Group: 19

- **Found by** a model. It came with the fix of [reclaim-hits-unrelated-hosts](reclaim-hits-unrelated-hosts.md).
- **How it showed.** A run had four engines, and its last on the only large host. Another run needed that host, held nothing, and ended as `no_engine`. On 0.5.0 it got the host after 30 s.
- **Cause.** Shares were compared only on the hosts that would do, where the wide run had one engine.
- **Fix.** For an essential request of a run that has nothing there, shares are also compared over all hosts. Still only an engine whose end helps is taken.
- **Test.** `a_wide_run_gives_up_its_one_engine_on_the_host_that_another_cannot_do_without`, in the orchestrator's model.
