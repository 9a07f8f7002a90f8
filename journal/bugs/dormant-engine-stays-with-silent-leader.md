# dormant-engine-stays-with-silent-leader

Status: fixed

- **Found by:** a model, pausing the leading orchestrator while engines lay dormant.
- **How it showed:** All four frozen commands were started again. With a leader that was killed, all four thawed.
- **Cause:** A dormant process left a silent leader only after 20 s. By then its run had asked the new leader for a fresh engine.
- **Fix:** While it waits, it also dials the other orchestrators, and goes to one that answers as the leader.
- **Test:** `a_dormant_process_goes_to_a_new_leader_though_the_old_one_never_hangs_up` in `crates/orchestrator/src/dormitory.rs`.
