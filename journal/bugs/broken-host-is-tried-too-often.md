# broken-host-is-tried-too-often

Status: fixed
Class: C
Group: 19

- **Found by** a model. No release had it: it came with the fix of [unreachable-root-idles-host](unreachable-root-idles-host.md).
- **How it showed.** Three runs of 60 one-second items tried a host whose engines all fail 14 times and took 89 s, against 8 times and 76 s on 0.5.0. Each was run once.
- **Cause.** Only a run's first failure doubled the rest, so long runs went on trying every few seconds.
- **Fix.** Once two runs have failed there, each failure after a rest doubles it. It still bars only the runs that failed.
- **Test.** `runs_that_keep_failing_there_try_ever_more_seldom`.
