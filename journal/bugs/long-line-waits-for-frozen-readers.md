# long-line-waits-for-frozen-readers

Status: fixed

Found by a model, before any release had it.

**How it shows.** 160 engines read one stream, and a tenth of them are frozen. The run ended 8 to 10 s later, where it had taken 5.5 s
before long lines got their patience of 8 s. Every answer was right. Deaths cost nothing more, since the root tells every engine of those.

**Cause and fix.** A reader can't tell a frozen supplier from a starved one, but the supplier's parent sees within 3 s that its lease is
late. The parent now tells the holder, which takes the engine out of its long lines and warns its followers. They give it one more second.
They get the same warning of one that has withdrawn, which may exit before their ask arrives. The run then took 3.6 s, and 4.3 s
with the holder on an engine of its own. Going back to 1 s for all would [starve the hosts](wide-input-starves-hosts.md) again.

A wrong guess was that followers also needed word of deaths. A story of those passed without it, so it was taken out.

**Left.** An engine that was once in a long line stays patient, and gets no warning in a later short one.

**Test.** `readers_in_a_long_line_soon_go_round_frozen_suppliers`, which ends after 4 s, and after 8.8 and 10.5 s without the fix.

`readers_that_wait_for_a_busy_root` compared the work of 160 and 640 engines in the first 3 s. The first 128 readers form a chain, so more
of the smaller run still waits then: 63 looks for each engine against 112, but 363 against 373 by the end. It now compares up to the
end, with a bound of 1.25 for 1.5. `readers_that_doubt_a_busy_root` waits until they all doubt, and keeps the phases apart.
