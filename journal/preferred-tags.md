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

**Not done.** Without its preference an engine may still land on a spot host. Nothing yet keeps roots, parents or `once` commands on steady ones.
