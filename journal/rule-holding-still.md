# A late answer causes no request, and only an answer ends a root

A root in a bucket must stop its commands a lease after it last knew the run to be its own. In 0.5.0 it also ended then, and its rule
lived among threads that no simulator ran. With 2 s a request, 17 of 30 runs failed. With a tenth of their rate, 25 to 29 of 30 roots were replaced.

## As built

| Part | Rule |
|---|---|
| `custody/src/hold.rs` | A root is sure, unsure or lost. It asks four times a lease whatever has become of earlier asks, and drops each after a lease. With a lease of 8 s or more, it doesn't ask while its machine's lookout gives signs of life |
| `run/src/take_overs.rs` | A lookout begins a look each second, with at most four under way, and gives a sign also while it waits |
| `core/src/coordinator/holding.rs` | With under an eighth of a lease left, the root starts no command and orders no engine. It charges no loss until two leases after that |
| `core/src/placement/lease` | The root's guard, like each grant, ends with the hold |
| `engine/src/root/ownership.rs` | An unsure root stops only after `--deadline`, or for a cancel or `--timeout`. It is silent to other machines meanwhile |

## Numbers

30 runs with roots on one host and `--attempts 1`, on a debug build and a busy machine. One trial each.

| For a minute | Failed | Roots replaced | Engines lost | At work 20 s later |
|---|---|---|---|---|
| 2 s a request | 0 | 0 | 0 | 30 |
| 28 requests a second, of about 330 | 0 | 0 | 180, none charged | 30 |

In the second, roots that hold still take their load away, become sure, and overload the store again. So each lost an engine about six times.

## Options, and wrong guesses

- **One ask in flight** was the plan. Dropped on paper: two rounds must then fit in a lease, which is the very fault at 2 s a request, and one
  hung connection would cost a lease. A fixed pace bounds requests as well, and never passes the calm rate.
- **Holding only the start** of a command wasn't enough. The simulator showed a spin: an attempt that is being prepared is lost by a guard with
  no lease, and made again at once. A real container starts before the command has leave, too. So the orders themselves wait.
- **An unsure root that still answered** other replicas was never replaced, though they reached the store. An existing test found that.
- **A note that ends an outrunning root** was dropped on paper, since a successor that then failed would leave no root. It only pauses saves.
- **Counting a finished save as an answer** is gone. The save may have begun before a fence.

## Costs

- A root that has commands of its own makes one save before the first. Those commands now stop in an outage as an engine's do.
- A run on a store that is late and prompt by turns can restart its commands without end, since no attempt is charged. `--timeout` bounds that.
  One that [stays late](bugs/slow-store-restarts-command.md) stops them once.
- A host that alone loses the store [keeps its roots for 22 s](bugs/cut-off-host-keeps-still-root.md).

The simulator of `custody` has the real holds, but only a model of the lookout. The service's own simulator still has no rate.
