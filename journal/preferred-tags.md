# Tags that are preferred

A tag was a demand, so a run on spot hosts ended as `no_engine` when all of them were lost, beside idle steady ones.

**The broker does it all.** It asks for a kind's `prefer` as if they were tags. If that is refused, fails to start, is overdue or has no place
within 2 s, it asks without them for 30 s. A parent leaves them out for work that has been lost twice.

| Option, not built | Why not |
|---|---|
| The orchestrator weighs them as it places an engine | Each back end would need it, and so would other people's orchestrators. A cloud's refusal comes late. |
| They are kept out of the broker's kinds | Requests aren't tied to wants, so a spot engine could go to a step that never asked for one. |

`Needs::prefer` is never serialized unless a message says so. So no key can have it by mistake, and earlier keys stay as they were.
A named pool's saved settings gain a field, so an earlier release's run whose pool settings wait for a step is refused.

With four spot and four steady hosts, a pool of 4 started on the spot ones. When all four lost power, it finished on the others: 8 s of work
took 17.9 s.

## Steady hosts

Of 12 engines for parents and `once` commands, 6 started on spot hosts, beside idle steady ones. Now none does.

**The orchestrator now leaves hosts with the tag `spot` to the engines that ask for it,** while a steady host has a core free. That covers
parents, `once` commands and work that has been lost twice, with nothing new in the core or the broker. Roots are drawn among steady hosts' places
first. After a host has refused a root or failed to call, that root is drawn among all, or one broken steady host would get every try.

| Option, not built | Why not |
|---|---|
| The core marks the needs of parents and `once` commands | It would split the broker's kinds and the warm stock in every fleet, also those with no spot hosts. |
| The broker marks single requests | Requests aren't tied to wants, and spares are asked for before any want. |
| Steady hosts come first while they have a place | Most engines reserve no core, so they would crowd there beside idle spot hosts. |

**Not done.** Bulk work without `prefer` takes the steady cores too, and a later parent or `once` command then goes to the least loaded host,
which is likely a spot one. One that itself prefers `spot` gets it. Only the `hosts` back end knows of this, and an orchestrator has one back end.
