# Outputs that are replaced and removed

## The problem

A live channel rewrites its playlist every two seconds, and must drop old segments. A run could do neither: a second `write`
of a path fails it. The workaround put the playlist with `curl`, which a retry or a paused root can take backwards. And each
object left about six facts in the ledger and in the root's tables, for good.

## A playlist that names no missing segment

Only the last was built. The others were judged by reading.

| Design | Verdict |
|---|---|
| A `write_files` in each item, whose result feeds `publish` | It orders a segment before its playlist. But no sink then has older files of its own, and each settled sink is a ledger entry |
| A sink whose result is a stream of what has appeared | The core would need results before a sink's end. A `publish` that lags would still name removed files |
| Two sinks that the root ties together by their folder | Either may be acknowledged any distance ahead, so each would hold back an unbounded backlog for the other |
| The playlist is a file in the segments' own stream | One stream has one order, so nothing new is needed of recovery |

The first idea for removal was to demand that `retain` is at least the playlist's length. That fails with several renditions,
where one that stalls has its segments pushed out by the others. So each header now says how far back the playlists reach.

## Staging

Teaching the tree and the uploads to forget would have touched a dozen kinds of fact, and the revoking of commits. These sinks
instead stage in the state folder, like `append`, and the root copies each file out after the commit. No upload can expire,
and an object takes two requests. The price is that the bytes cross the root, and go up twice if the state is in a bucket too.

What the ledger did is done by a label or a stamp on each file, with its index in the stream.

A million segments of 100 bytes, with a playlist and `retain: 12`, on a local disk and with `--memory 64MiB`, peaked at 34 MB and left a
journal of 2.1 MB and a ledger under 4 KB. A tenth as many gave 31 MB and 1.7 MB.

## Never going back

| Guard | What it misses |
|---|---|
| The fence in the journal | A root that stands still between its commit and its write |
| A look at the object's index first | The same, between the look and the write |
| `If-Match` | An ETag is a hash of the bytes. After `up`, `down`, `up`, a late `down` matches |
| A multipart upload that is begun before the fence is asked about, and that a new root aborts | Nothing, while there is a fence. A request that the store delays can't be applied twice either |

All four are used. The fence is asked about after the part is sent, since on SeaweedFS a late part revives an aborted upload. A
test holds the old root at each of its four requests. On a disk, a lock spans the look and the rename, so a successor waits
for a root that stands still just there.
