# Object storage: one client, and a root that knows

## The problem

Sources and sinks on object storage run on any engine, and only the root has the run's claims and journal. So a read on
another engine was invisible: the run could overwrite its object, and a resumed run could read another version of it.
Nobody knew what a lost engine had begun, so its uploads stayed. An object was taken for the run's own if it was younger
than the run, so a later run's object ended a resumed one as `diverged`. And a journal record of a few hundred bytes went
through the client that waits 600 s, because the library counts the time spent sending a body as the server's silence.

## How a remote step tells the root

| Option | Verdict |
|---|---|
| The planner adds a hidden step on the root before each read | It renumbers steps, and so needs a migration of every stored run. It can't report what a glob or an upload meets later. |
| New messages in the core | The core would learn of paths and uploads, and a step would have to wait in the middle of its work for the core. |
| Store to store over the link (chosen) | One tag byte on each message. A step on the root and one elsewhere run the same function. |

It costs one round trip to the root when a step starts, one for each 512 matches of a glob, and one for each upload, which
overlaps with the 31 other uploads that are under way.

## Lost attempts' uploads

A listing of uploads doesn't show their metadata, so it can't say whose they are. Reporting each upload's id to the root
leaves a gap: an engine that is killed between the store's answer and its report leaks up to 32 uploads. So the root is
told the key *before* the upload begins, and a success aborts every unfinished upload to such a key. That may hit another
run's upload to the same key, but those runs clash anyway, and a lost upload is made again. A count of uploads begun and
published spares a run that lost nothing the listing.

## A late clash

Paths are computed, so a read of an object may start after the run has replaced it. Holding every replacement back until
the run's end would break the promise of a sink's result. The old object is copied inside the store instead, which costs a
`HEAD` for every object, a copy for each that is replaced, and nothing more in a bucket with versions.

## Silence

Two clients with two time limits, and two more for requests that the library lacks, became one `exchange` under the
library. It hands a body over in pieces and counts each as progress, so one limit on silence serves a tiny record and a
part of 4 GiB. The limit starts at 10 s and doubles. A fixed short one would never let a slow completion end: a new
SeaweedFS takes 13 s over its first part. All retries use `backon`, but for the link's redialling, which is a state machine
with no clock.

## What went wrong on the way

- SeaweedFS drops the metadata of a folder's marker and keeps its content type, so a folder's mode is a parameter of that.
- A file's mode must be known before its header is sent, and a listing doesn't have it. It comes with the first range of
  the body, which is fetched ahead anyway. A `HEAD` for each object would have doubled the requests.

## Round trips

150 objects of 200 kB, through a relay that holds each request for 50 ms:

| | Version 0.1 | Now, unoptimised |
|---|---|---|
| `read_files`, three runs | 8.5 to 10.7 s | 0.7 to 0.8 s |
| `write_files`, three runs | 3.8 to 5.5 s | 3.6 to 3.9 s |
| 100 single `write`s of 1 kB, one run | 11.9 s | 2.3 s |

Reading gains from beginning 32 objects at once, of any size. Writing has twice as many requests under way, and spends the
gain on three more for each object: a `HEAD` before its completion, one after it, and one at the run's end. The sinks of
one commit now complete their uploads together. One object of 400 MiB with no delay took 1.8 to 2.1 s up and 0.4 s down,
against 1.9 to 2.3 s and 0.4 to 0.6 s.

## An upload that comes back without its first parts

Before a commit, the root asked whether the store listed any part of each upload. On SeaweedFS, a part that is on its way
when its upload is aborted brings the upload back, with that part alone. The check passed, the journal took the commit, and the
completion then failed with `InvalidPart`, for good. With aborts aimed at parts in flight, 6 of 20 live runs ended like
that. The check now counts the parts, and 0 of 50 did.
