# early-items-jam-then-rerun

Status: open
Class: C
Group: 18
Summary: Items that started early cost a lease at the first jam of their pool, and run twice if the spool is short.

- **Found by** a model, on 0.5.0.
- **Test.** `results_that_came_early_do_not_overflow_a_spool_that_input_order_fits_in` and `items_that_passed_others_jam_a_pool_only_once`, in
  `crates/sim/tests/stories/start_order.rs`, assert the second starts, and so will fail once it is fixed.
