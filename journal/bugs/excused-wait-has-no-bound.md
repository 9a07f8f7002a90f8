# excused-wait-has-no-bound

Status: fixed
Class: B
Group: 17

- **Found by** a model, by comparing the promises of 0.5.0 with those of 0.4.0.
- **How it showed.** `--deadline` didn't bound a wait behind a higher priority, on overloaded machines, or for a pool that was giving way.
- **Cause.** The orchestrator called such waits excused, and each word of that started the deadline afresh.
- **Fix.** Excuses are gone. See [the design](../one-door.md).
- **Cost.** A low priority that waits for longer than its deadline now fails, as any other run does.
- **Test.** `a_lower_priority_takes_nothing_and_waits_until_its_deadline` and `a_long_item_is_cut_short_only_for_a_first_engine_and_a_shorter_deadline_holds`, in the orchestrator's model.
