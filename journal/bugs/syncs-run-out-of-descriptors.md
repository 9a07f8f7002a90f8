# syncs-run-out-of-descriptors

Status: open
Class: C
Group: 22
Summary: Under `ulimit -n 128` with stalled threads, a run of 130 commands with large `keep` files ended as `over_limit`, with "can't sync …: Too many open files", in 3 of 8 turns.

- **Found by** a fixer, who looped tests with stalled threads.
- **How it showed.** Under `ulimit -n 128` with stalled threads, a run of 130 commands with large `keep` files ended as `over_limit`, with "can't sync …: Too many open files", in 3 of 8 turns.
- **Promise.** Small parts of many kept files hold few descriptors.
- **Likely cause.** Unconfirmed: `in_parallel` in crates/state/src/syncs.rs opens up to 16 files at once, whatever the limit. `leave_room` in crates/os/src/supervise/unix/pipe.rs reserves only 16 of 128 for all files and links. 0.3.0 wasn't tried.
- **Test.** No sure one. `small_parts_of_many_large_kept_files_hold_few_descriptors` in crates/cli/tests/runs/limits/system.rs shows it under stalls.
