# A sandbox's connection behaves as its host's

## The problem

The [veth pair](rule-command-ends.md#the-network) put two things between a command and its peer that the host's own connections lack: conntrack's memory, and a link with an MTU of its own.
Five bugs came of that, and two lost sent bytes with exit 0. Each case runs the same traffic from the host and from a sandbox.

## What was chosen

| Difference | Rule |
|---|---|
| Conntrack forgets a half-closed connection after 60 s, and one with a full window after 300 s | A `ct timeout` of five days, in the machine's table and the sandbox's. The machine's own settings stay. |
| `masquerade` forgets its entries when the interface restarts | `snat` for TCP, to the address that `masquerade` would choose. It is listed as a sandbox starts, or else learnt from a masqueraded SYN, which is dropped. `fib` tests for each connection that the machine still has it. |
| The sandbox announces segments of 1,460 bytes | The SYN is clamped to the machine's route. |
| An answer is larger than the pair's MTU | The pair takes 65,535 bytes. The sandbox's route keeps 1,500. |
| An interface appears later | The rule lists those that forward. Where all do, and new ones will, there is still no rule, so no need for `dup`. |

UDP stays with `masquerade`, since a socket that keeps sending would hold an old address for ever.

## What was weighed, or failed

- **Keeping the sandbox's port**, so that a forgotten entry is made again. That only helps if the sandbox speaks first. If the peer does, the machine has no socket, and resets.
- **Only the list**, with the interface's first address for an unknown next hop, and `masquerade` for an unknown interface. A restart still cut connections through an interface that was made later,
  and after a second network's address had changed, its peers saw the first network's.
- **Only learning.** The first connection to each next hop took 1.03 s, and later ones 2 to 5 ms.
- **A long `time_wait`**, in place of the fix of [resent-fin-shortens-sandbox-wait](bugs/resent-fin-shortens-sandbox-wait.md). Every ended connection would hold one of 28,232 ports for days.
- **`pasta`**, which had failed 134 of 936 uploads.

## The cost

One more run of `ip` as a sandbox starts, which wasn't timed. An entry whose peer never closes stays for five days. The first connection to a next hop that the list lacks takes a second more.
