# forgotten-dormant-engine-keeps-place

Status: fixed

- **Found by** a model, in [a promise check](../promise-check-558803cb.md).
- **How it showed.** A run ends while a host with its dormant engines is cut off, for 5 to 20 s. When the host is back they count as working, so
  they aren't reclaimed until `--reap-after`. A run that needed their places timed out after 40 s.
- **Cause.** The scheduler forgot them, but their connections outlasted the cut, so they never said again that they were dormant.
- **Fix.** The orchestrator hangs up on an engine that it takes for gone. One that lives calls again, and then gives way or leaves within its two minutes. The next run then took 0.3 s.
- **Test.** `a_dormant_engine_gives_way_though_its_run_ended_while_its_host_was_away` (crates/orchestrator/tests/orchestrator/hosts.rs).
