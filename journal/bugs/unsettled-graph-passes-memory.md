# unsettled-graph-passes-memory

Status: open

- **Found by:** a model, killing engines under random graphs of 5,000 quick commands that each gave 30 kB.
- **How it shows:** Under `--memory 64MiB` a debug build's root reached 79 and 85 MiB in two runs. Items then wait for memory,
  and neither run had ended after 200 s on a very busy machine.
- **Cause:** Not traced. Streams held only 3 MiB. Such items stay open while they may be read, and for good once one has run again
  and they are unsettled: see [large graphs](../large-graphs.md). They may take more than they are charged.
- **Tried:** Nothing.
- **Test:** `checks/open-bugs/tests/unsettled-graph-passes-memory`, which is expected to fail.
