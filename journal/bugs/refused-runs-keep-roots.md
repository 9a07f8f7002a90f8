# refused-runs-keep-roots

Status: fixed
Class: B
Group: 17

- **Found by** a model, on 0.5.0.
- **More** is in [ten-thousand-open](../ten-thousand-open.md).
- **How it showed.** With no suitable host, 9,500 waiting runs each kept a root, and filled the orchestrator's thread.
- **Cause.** Only a request that was queued could be called far off.
- **Fix.** A refusal says `far` too, to all but the front of a line, and such a run parks like any other. The trial at that size wasn't repeated.
- **Test.** `runs_that_no_host_suits_wait_without_roots_until_one_comes`, in the tests of the service, and `only_the_front_of_the_runs_that_are_refused_keeps_its_roots`.
