# artifacts-synced-one-by-one

Status: fixed
Class: C
Group: 12

- **Found by** a model, as a cost of [whole-or-absent](../whole-or-absent.md), which has the figures. No release had it.
- **Cause.** Each report or artifact took a sync of its own on the log's thread, or with a bucket a request of its own before the next commit.
- **Fix.** Files are synced many at once (`logs/unnamed.rs`), and small ones share an object (`reporting/attached.rs`), both in `crates/engine/src/root`.
- **Tests.** `the_next_root_names_what_had_waited_unless_it_is_spoilt`, `whatever_is_lost_a_file_with_a_name_is_whole` and
  `small_artifacts_come_whole_out_of_the_packs_that_they_share` show that files stay whole. No test holds the speed.
