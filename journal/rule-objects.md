# The rule for objects: a fact, or the user's word

## The problem

Three things were guessed: that an upload which had gone was dropped, that every removal of an inherited commit was on its way, and that a range had arrived whole.
The first delivered an object twice, the second closed a run for good, and the third saved wrong bytes.

## An upload that has gone

A dropped upload and a taken object leave the same store. So a new root goes by its journal, and otherwise stops with the commit still standing.

| The journal says | `resume` |
|---|---|
| It was completed | Carries on |
| The commit's own root ended with no request under way for it, and none has asked since | Makes it again |
| Neither, but MinIO has kept the upload without its parts | Aborts that, and makes it again |
| Neither | Asks for `--again OBJECT`, after looking for 20 s |

One word covers a commit. It names the first object in doubt, so that a word from an old command line seldom fits a new doubt. Since nothing is staged anew
meanwhile, a slow completion needs only a later `resume`. The fact "this store drops uploads" is deleted: it excused every later doubt of the run.

Keeping an attempt's bytes until its completion was the plan. It would copy every upload to the root's disk, which the short way exists to avoid, and sending the
same bytes is the very second delivery. There is no word for "it was taken, so go on without it", as there is none for a `once` command. `reinstating.rs` stays, for a word that was given too soon and for stored runs.

## A removal that may still arrive

A root now notes a doubt before it repeats a removal, and asks whether the run is its own before it removes for a group. So a successor needn't doubt a file that has
gone, or any removal that follows a group which isn't shown. Both take it that no other program removes retained objects in that moment. A note before each removal would
be exact, but costs a write to the state for each commit, and its window is no shorter.

## Ranges

| Read, over plain HTTP | Checked by |
|---|---|
| Whole, as a stream, `files` or `shared`, with a CRC, SHA or MD5 | That, as before. No request is added |
| Whole, of even parts, with a checksum of its parts or an ETag made from theirs | That. A `HEAD` for each part gives its length |
| Anything else | Downloads, until two in a row have one CRC |

TLS guards the way, so nothing is added there. SeaweedFS doesn't make every part's ETag from its bytes, so its multipart objects are in the last row.

1 GB of Offshoot's own parts from MinIO on loopback, by a development build, at a load of 150 on 32 cores. Three runs each, in turn:

| | Unchecked | Checked | Bytes |
|---|---|---|---|
| Whole, by its ETag | 2.2 to 3.0 s, 1.5 CPU-s | 4.0 to 4.8 s, 3.4 CPU-s | The same |
| `chunks(64MiB)`, twice | 2.2 to 2.9 s, 2.1 CPU-s | 3.5 to 4.3 s, 2.8 CPU-s | Double |

So MD5 costs more than a second download where the link is free. It is kept for slower links, and since it finds damage at rest.

Not built: combining the CRCs of all chunks. Nobody knows at the first chunk whether the run will read the last, and the verdict would come after the outputs.
Nor is a chunk compared with its part's own checksum, which takes equal bounds and a store that kept one.
