# large-after-runs-one-at-a-time

Status: fixed

Found by a model, with a graph of 30,000 commands.

**How it showed.** From about 20,000 items, an `each` with `after` ran one at a time, whatever its width.

**Cause.** Every item had its streams from the start, at 1,536 bytes an output. That was charged as running work, and an
`each` adds no item once such work has half of its limit.

**Fix.** Only items in use have streams, and what the rest take no longer counts as running work. See
[large graphs](../large-graphs.md).

**Test.** `a_large_graph_keeps_its_width_to_the_end`, in `crates/cli/tests/runs/contract/graphs.rs`.

**Cost.** A stored run of an earlier release that uses `after` can't be resumed.
