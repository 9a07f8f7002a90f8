# rolling-upgrade-deploys-old-run

Status: fixed

- **Found by:** a model, trying [the rule for restores](../rule-restores.md) before its release.
- **How it showed.** In a rolling upgrade, a replica of 0.4.0 superseded a run of 0.5.0. That was then resumed by hand, and deployed over the later one.
- **Fix.** Roots read 0.4.0's note too, and not only supervisors.
- **Test.** `a_run_is_not_resumed_by_hand_after_0_4_0_has_started_a_later_one` (service/forgotten.rs).
