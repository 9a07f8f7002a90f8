# The core, split by who owns the state

## The problem

The core was one object with 432 methods over 41 files. Any method could touch any field, so nobody could say what a change
to connections did to leases. Settling, references and a memory budget each needed new state in the middle of it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep one object, and sort its methods into folders | That is what there was. The compiler enforces nothing |
| One task for each part, with channels between them | The order of messages would no longer follow from the seed, and each byte would cross more queues |
| Parts that call each other through traits | Calls upward re-enter a part in mid-change |
| **Plain structs with private fields: calls go down, events come up** | Kept |

## What was learnt

- The split came before any change of behaviour (f749f11), so the simulator's seeds could judge it.
- One `Outbox` for each part removed most of the reasons to reach across: ids, messages and actions were what they all shared.
- An event is handled later than the call that it replaces, and the node that it names may be gone by then. Every handler
  looks its node up again.
- `execution` is still the largest part, and its files share its fields. It could be split again, between frames and steps.
- A part that is only run when it has news must count every input as news. The shelf's confirmations didn't, so a holder
  sent its next chunk only when a timer fired. Fixing that took one build to 16 shards from 1.7 to 2.0 times its floor to 1.5.
