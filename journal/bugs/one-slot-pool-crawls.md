# one-slot-pool-crawls

Status: open
Class: B
Group: 18
Summary: Many streaming steps of a recursion that share a named pool of one slot, and wait for one another, can run for days. Give the pool more slots.

- **Found by** the simulator: `offshoot-sim --seed 880259`, in its calm run. It stops after 449,817 simulated seconds as "the run goes round in circles".
- **Likely cause.** By reading: such steps share the slot only after the pool has stood still for a lease, and this program needs that again and again. It has no
  command and its pool has one engine, so neither the order of starts nor `memory` should matter. It wasn't run on an earlier build.
- **Test.** None.
