# pool-live-starves-items

Status: fixed

- **Found by** a model, testing the core's fixes. `7c2986b` has it too.
- **How it showed.** In a named pool whose slots were held by `live` or unchecked commands, the items of an `each` that read them never
  started, so the run hung. So did a step that was given a value from their output.
- **Cause.** Only a direct reader of such a command could share its slot.
- **Fix.** A step is known to follow one that may never end if that is upstream of it, or of its item, and still runs. Once only
  such commands and their readers have had the slots for a lease, the followers share one, a step at a time.
- **Wrong at first.** Items were still queued in both lanes of a shared slot, so two ran at once after the command had ended. The test
  failed now and then. An engine with more lanes than slots now gets none queued, nor does a follower queue behind such a command.
  A tester also saw unchecked followers pile up, one more each lease. Now only a sharer's own followers may join it, which
  `unchecked_steps_that_follow_it_share_the_slot_one_at_a_time` shows.
- **Test.** `so_do_the_items_that_are_cut_from_its_output_one_after_another` and `so_does_a_step_that_is_given_a_value_from_its_output`,
  in `crates/cli/tests/runs/contract/named_pools.rs`.
- **Cost.** Behind a long `live` or unchecked command that would have ended by itself, one command more than `slots` may run,
  and one more for each further such command in a chain.
- **Since.** Behind an unchecked command nothing shares a slot any more: see [pool-passes-slots](pool-passes-slots.md).
