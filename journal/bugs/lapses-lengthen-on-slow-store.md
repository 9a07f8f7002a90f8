# lapses-lengthen-on-slow-store

Status: fixed
Class: B
Group: 10

- **Found by** a model, in the fix of [slow-store-restarts-command](slow-store-restarts-command.md). With a lease of 2 s, a store took 0.27 leases for each request, and twice that
  for a moment every 12 s. 30 commands of 1.5 s took 51 s in 0.5.0, 89 s before that fix, and hadn't ended after 150 s with it.
- **Cause.** Each lapse doubled the time for which late answers had to leave no gap, and only a prompt answer undid that. So it soon passed the time between two gaps, and the root held still until its deadline.
- **Fix.** That time is always a lease. The run then took 71 s. The rest is [slow-store-stops-command](slow-store-stops-command.md).
- **Test.** `a_lapse_lasts_no_longer_for_those_before_it` in `crates/custody/tests/slow_store.rs`.
