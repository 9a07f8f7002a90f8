# Every engine is asked for through the root

The first design had each parent talk to the orchestrator, with ancestors telling it early what their subtrees would need.
An engine asked for early has no parent yet, so the orchestrator would have had to hold it, know the run's tree and bind
engines to subgraphs. Every engine would also have needed the orchestrator's token.

Now a parent sends its want to the root. New engines dial the root, wait under its lease, and are given to the most urgent
want of their kind. From then on the parent owns the engine: it ships the subgraph, keeps the lease and the marks, and
replaces it.

- Asking ahead, extras, spares, eviction and the count of attempts are one state machine that sees the whole run.
- The orchestrator's protocol is only "start one" and "release it", so users can write their own.
- The root knows every engine, so the fence is simple: it ignores those that it has given up.
- The cost is a control connection from every engine to the root (4.8 KiB each), and one more hop for each want. The root
  must accept connections, which sinks on the root needed anyway.

The per-parent design was not built, so there is no measurement of one against the other.
