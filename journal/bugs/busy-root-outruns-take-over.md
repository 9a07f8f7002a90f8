# busy-root-outruns-take-over

Status: fixed
Class: B
Group: 10

- **Found by** a model. A `resume` from 400 ms away never replaced a root that journalled all the time.
- **Cause.** The root takes numbers faster than fences can be tried, and removes objects faster than they can be read. A plea from the fence alone didn't mend the case, so the reading of the record is outrun too.
- **Fix.** Whoever is outrun three times leaves a plea (`state/src/mirror/outrunning.rs`). A root reads that once in 64 saves, and saves nothing until it is withdrawn, for 10 s at most.
- **Cost.** One read in 64 saves. A `status` from far away can hold a busy root up for a moment.
- **Test.** `a_root_that_outruns_its_successor_makes_way` covers the fence. The reading was checked only by hand, with MinIO behind a delay.
