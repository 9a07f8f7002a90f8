# Replaced roots, and outputs that come twice

Four bugs of sinks had two causes. A root that only stood still could act later, or keep its successor waiting. And a sink took
every second sight of a path for a clash.

## A successor takes away what the old root staged

One order serves a bucket and a disk. A root makes something that its write depends on, and only then asks whether the run is
still its own. A successor removes those that it finds. Either the old root hears that it is replaced, or its write fails.

| Where | What the write depends on | What the successor does |
|---|---|---|
| A bucket | A multipart upload | Aborts those to the keys of the commit that it inherits |
| A disk | A folder of the root's own, which files are renamed from, and into for a removal | Moves it away |

- A segment in a bucket now takes three requests in place of one, and two looks at the record if the state is there too. The plain
  conditional write is deleted.
- Having the woken root remove what it put back was rejected: names may come again, so it could take its successor's file.
- The lock stays for a local state, where the other root is a copy and neither is the successor. It also stays where a file must
  be carried to another mount, since that copy is outside the root's folder.

## A file with the same path and bytes counts as saved

It holds for any stream, and not only for a later attempt. Otherwise the timing of commits would decide whether a run fails.

| Sink | How it knows | What it does |
|---|---|---|
| A local tree | Reads its manifest, once a path proves to be taken | Journals the repeat's index, and passes over it |
| A tree in a bucket | A fact for each key and content | The same. The spare upload goes with the sweep |
| `retain` | The retained record | Shows the later one, so that the file is kept from then on |

A fact for each local file would have cost every tree a journal entry for each file.

## A revoked commit can be taken up again

| Option | Why not |
|---|---|
| Wait longer for the object | A dropped upload looks the same, and each `resume` would pay |
| Keep the first object, and drop the second attempt's | Other outputs may be of the second attempt |
| Replace the first object | A reader may have it |
| Go back only over records that were never synced | A command that runs for seconds has its token synced, so it would seldom apply |

So the journal is rewritten as if the commit had stood. Of the later records the core keeps leases, spent tokens, images and
requests, and refuses if there is a claim. Storage refuses if anything was acknowledged or trimmed, or if the commit had a local
output, whose staged bytes the second attempt has overwritten. Those runs still end as `diverged`.
