# The page shows what the events record

## The problem

The page worked out a critical path from the order of events. It was wrong after an approval, in a pool and behind a `once`
command, and each earlier fix had added a guess. A run's engine time was worked out in three places (the page, `status` and
`/metrics`), which gave three answers after a resume. None counted a root that had died.

## The rule

- There is no critical path until the core records what each command last waited for. The tests of it went with it. It [now does](critical-path.md).
- `Totals` (`engine/src/root/events/totals.rs`) is the one function over the events of all roots. A new root starts from
  it, `status` prints it, and the page and `/metrics` take it from those.
- A form sends what it shows. A field that is left to its default is empty, since a default may follow other parameters.
  A comment is typed in the dialog that names its approval.

The bars for "waiting for input" stay. They rest on `waits_for`, which now follows a gate back to a stored command.

## Options for a dead root's engine time

These were compared on paper.

| Option | Why not |
|---|---|
| Sum from `engine_requested` to `engine_finished` | It misses spares, and has to guess when the root died. |
| Record each change in the number of engines | A root that dies an hour into one command has recorded nothing of that hour. |
| Record every second | For state in a bucket, that is a request a second for each open run. |
| Put it in the journal | It costs a sync, and a new kind of record. |
| **Record after each twentieth of the root's age** | Chosen. A death loses at most that, or a second, and a day takes about 250 events. |

The figures are running totals, and not each root's share, since old events are dropped (endless runs) or not fetched (a
take-over). Each of those places keeps the totals of what it leaves behind, and they combine by `max`. `/metrics` needs each
second once, so an ending also has `added_engine_seconds`. My first try put that in `Outcome`, which is part of the wire format.

`root_started` is new too. The queue keeps only a run's last stay, and a run's first event could come long after its start.

## Cost

A new root and `status` each read the events once more. That wasn't timed. The time that a dead root's engines live on, until
their leases end, isn't counted: nobody is there to record it.

## Tried independently

A run had two roots killed and an approval between them, with its state on disk, in a bucket, and with two replicas, where the first kill took the replica too. `status --json`
and the API agreed at every look, and the replicas' `/metrics` summed to their figure (36.1 + 59.2 of 95.3 s). The orchestrator counted 115 s. The difference arose at the kills,
and is about the 4 s lease of each of the dead roots' five engines.

In Chromium, six ways of filling in "New run" each ran with what was shown, an abandoned comment went nowhere, and a thawed command was timed from its first start.
