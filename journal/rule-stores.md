# The rule for stores: prove what a store did

## The problem

About 26 bugs came from taking a store's word, and each fix taught the client one more quirk: a name that MinIO hides, a probe of whether a
delete heeds its condition, a place for a copy that a policy might cover. Nine were open. Among them, a byte that changed on its way was saved,
or was kept on a host for later runs.

## The rule

Prove what a store did, and learn no more of its quirks. [The manual](../docs/object-storage.md#what-is-proved) has it for users.

## Checksums

The plan was a CRC, which costs almost nothing. Sending right and wrong checksums to both test servers showed:

| | SeaweedFS 4.18 | MinIO 2025-01-20 |
|---|---|---|
| A wrong CRC-32, CRC-32C or CRC-64, on a put or a part | **Saved, with 200** | Refused |
| A wrong `Content-MD5` | Refused | Refused |
| The CRC of a put, in a `HEAD` | None | Given |
| The same in the answer to a range, even one of the whole object | None | **None** |
| An upload that declares a CRC, completed with ETags alone | Completed, with no CRC | `InvalidPart` |

So uploads carry an MD5, in the one function that sends every request. It replaces the signed SHA-256 of the body, which SeaweedFS didn't
check and streamed bodies didn't have. A CRC for stores that echo it would be cheaper, but needs a second path that can't be tried on Amazon here.

A download in one request is compared in that same function, and fetched again. A longer one asks for the checksum with a `HEAD` beside its first
range. A host's tree gets its chunks from several engines in any order, so each large object is read back once it is whole.

A stream can't be held back until its end. It fails before its last range, and the root records that, since `resume` would otherwise carry on after
the damage. The running hash is in each checkpoint.

An ETag counts as an MD5 where Amazon documents that. A store whose ETags only look so fails by name, and the message gives Amazon's own setting
to turn the comparison off. The ETag of an upload of one part is the MD5 of its MD5, which covers the small objects that Offshoot writes. Trusting that
for any size was wrong: on SeaweedFS a part that was copied from a piece has another, and three sound objects of 6 to 20 MiB were refused. Accepting two downloads that agree would have spared that, and passed a proxy that always damages the same byte.

512 MiB on MinIO in memory, three runs each, on a busy machine. The new build was a development one, so these are upper bounds:

| | 0.4.0 | With the rule |
|---|---|---|
| Upload | 0.92 to 1.06 s, 1.0 s of CPU | 1.02 to 1.16 s, 1.75 s of CPU |
| Download of an object whose ETag is its MD5 | 0.60 to 0.67 s | **1.27 to 1.44 s** |
| Download of one in several parts, which has no checksum there | 0.41 to 0.60 s | 0.41 to 0.61 s |

MD5 can't be spread over cores. Tools put only small objects in one request, and an object with a CRC is compared by that.

## Settings

`aws-config` was the plan. Its loader turns a file that it can't read or parse, and an endpoint that it doesn't like, into a log line and a default,
which is the very fault. Its chain for the region asks the metadata service. So the client uses `aws-runtime`, the parser and the order of
precedence that `aws-config` is built on, and reads the files itself. That adds 20 crates, and not 29. Keys are found as before.

## Listing, removing and copying

- The listing is made once, before success, from the journal's list of what was written. One after each commit would list a large folder again and
  again. A tree with up to 32 names at its top lists only those, since it may lie in a bucket of millions.
- A removal in doubt closes its name for good. A new root doubts the removals of the commit that it finishes, unless a later file of that name
  shows that they were answered. So `retain` with names that come again can fail after a take-over.
- The copy of a replaced object goes to the run's state: by the store if that is in a bucket, and else by a download. The compiler already knew how
  each path starts, so a program whose sources lie elsewhere makes no copy at all, where it used to make one for each object.

## What it deleted

The clock and the probe of `stragglers.rs`, the copies beside users' objects, the parser of profiles, and the rule for when to sign a request again.
That was 280 lines, and it added 1,100, half of them for checksums.

## Tried independently

On real processes, on a busy machine.

- **No sound object was called damaged.** Objects of 1 KB to 11 MiB were put whole, uploaded in parts, copied, and written by a run, and then read
  as streams and as `shared`. That was on MinIO plain, with `AES256`, with KMS, with either as the bucket's default and with compression, and on
  SeaweedFS plain and with `AES256` both ways. Customer keys weren't tried, since Offshoot can't send one.
- Hosts without keys got a 40 MiB object as `shared` and `files`. One damaged range was fetched again, lasting damage failed the run, and none was kept.
- 24 roots were killed under `retain`. With six names in turn, 3 of 12 resumed runs were refused by name. The others succeeded, and no playlist lacked a segment.
- Six ways to read an object only after it was replaced each named a sound copy. A run that only writes an object twice keeps none, and its first
  acknowledged write stays. That loses only what the program asked to replace.

Two things broke the rule, and were mended:

- [`s3-resumed-stream-not-compared`](bugs/s3-resumed-stream-not-compared.md). The hash now follows the bytes that a step has given, and is saved after its
  state, whose own encoding is unchanged. `aws-lc` can't save a hash, so the SHAs come from `sha1` and `sha2`.
- A single `write` wasn't listed, nor were the folders above a tree. So on MinIO `write("s3://b/out/a__XLDIR__/x")` succeeded, and `out/**` missed it. Each
  name from the bucket's top is now looked for in its folder's listing. That is one request for each name, or one listing of a folder with over 32.

`chunks` and `mounted` fetch ranges, for which a store has no checksum, so they are outside the rule. A damaged range did reach a command through `mounted`.

Another model then tried both mends. Twenty downloads of 30 MB from MinIO, with MD5, CRC32, SHA-1, SHA-256 or no checksum, each lost two roots, and came whole with no talk of damage. On MinIO and SeaweedFS the listing failed no sound run:
21 odd names, 1,300 single objects, 300 folders, and listings that a relay denied wholly or outside one prefix.
