# relay-runs-out-of-descriptors

Status: fixed

Found by a model, testing the data path.

**How it showed.** A shuffle among hosts that only dial out used up the root's descriptors, and hung.

**Cause.** Each pair of engines had two tunnels, with no bound, until one of them ended.

**Fix.** Tunnels may have half of the root's descriptors. A caller that finds none free has the oldest closed, once that
has had a quarter of a lease, and tries again. A relayed connection that has carried no message for half a lease is
closed by its ends. That alone wasn't enough: readers that wait keep asking, so control pipes held every tunnel.

**Test.** `a_relay_with_few_descriptors_lets_its_callers_take_turns`, in `crates/cli/tests/runs/faults/overload.rs`.

**Cost.** Relayed connections are made again after a pause.
