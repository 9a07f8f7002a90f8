# File trees that arrive as they left

## The problem

A file was a path, a kind, nine mode bits and a body. `make` shipped stale products, cargo compiled again in every shard,
private folders came out open, a venv was refused, and a link's `data` was its text. The header was also the record that
programs saw and sinks hashed, so nothing could be added that programs mustn't see and replays needn't repeat.

## The header

It has three parts: the old record, a *layout* that digests cover, and *notes* that they don't, such as times. An item of
`each` now gets its file whole, and `data` is a step that fills holes or fails on a link. Hiding the time in the item's
value was rejected: values cross block connections, whose digests name steps. That step made tiny items 35% slower (100,000
chunks: 0.82 s to 1.12 s), and left room for 256 waiting items at 64 MiB where 300 had fitted. So the compiler leaves it
out where the files come from `chunks` or `file`, and only their `data` is read.

**Folders.** Making every folder an item would change what each `map` and `count` over files gives, and a `filter` would
drop the folders' modes. So each file carries the modes and times of the folders above it. Cargo needs the times, for
`rerun-if-changed` on a folder.

**Hard links.** Sending a body once breaks `filter`, which may drop the first name: cargo links `target/release/app` to a
file in `deps`. Always sending it swells a busybox tree 400 times. So the compiler finds what reads each stream, and
tells its maker how much to put in. The same pass decides whether a link needs its content. Object stores have no hard
links, and an output folder is usually a parameter, so the pass runs again once the arguments are known. Copying on the
server would do without that, but would order the completion of uploads, which is now parallel.

**Holes** are left out of the body, and so are part of the digest. What `SEEK_HOLE` reports for allocated but unwritten
ranges depends on the page cache, so a sparse file's data is read once more, and its holes are its runs of zeros.

**Times of two attempts.** With times outside the digest, a reader can take the first half of a repeatable command's
files from one attempt and the rest from another. Restarting only the reader fails, since an engine in between may have
kept the mixture. Dating by rank works only if both attempts wrote in one order, which parallel builds don't. So such a
command is planned as unrepeatable, and its readers go back with it.

## Digests that combine

A file's end mixed in its absolute offset. Its own length would have needed a third field in every position, and couldn't
join a header to a body that is known only by its digest. Instead each unit of offset is one byte to the CRC, and an end
adds a constant to its state. A CRC weighs that by its place, so the length is still covered, and two positions combine
wherever the stream is cut.

Old positions can't be converted without their data, and can't be dropped: a half-acknowledged `each` over `read_files`
resumes from one. So a run keeps the form that it began with, for its digests, its headers and `gzip`'s members.

## Globs: our own matcher, or globset

On the 14,093 files of a cargo registry, best of five, on a loaded machine, in nanoseconds for each:

| | Ours at first | Ours now | globset |
|---|---|---|---|
| The name against `*.rs` | 97 | 30 | 54 to 78 |
| against `Cargo.toml` | 9 | 16 | 29 to 40 |
| against `*a*b*c*` | 95 | 158 | 48 to 83 |
| The whole path against `**/*.rs` | 843 | 331 | 35 to 50 |
| against eight such globs | 7,714 | 669 | 38 to 52 |
| A walk with those eight, system calls included | 18,052 | 5,221 | |

The two columns of ours are from different runs: the second and third rows didn't change, and show the noise. globset
wins on whole paths, which only claims and object listings match, beside a system call or a request for each. A walk
matches one name at a time, and needs to know which folders can hold no match, which globset can't say. It also takes `?`
and `[à-ü]` for one byte, so `caf?` misses `café`, and it refuses `a[`. Ours stays, with a short cut for `*.ext`.

## One gzip member

libdeflate can only end a stream, so joining its frames would mean decoding each to find its last block. zlib-rs can
flush. On 40 MB of source archives, in frames of 1 MiB, on one core:

| Level | libdeflate | zlib-rs |
|---|---|---|
| 1 | 154 MB/s, 7.66 MB | 210 MB/s, 10.32 MB; at its level 2, which is used, 127 MB/s, 7.82 MB |
| 6 | 103 MB/s, 6.30 MB | 75 MB/s, 6.37 MB |
| 9 | 36 MB/s, 6.12 MB | 22 MB/s, 6.28 MB |

That is the price of an output that browsers can read. pigz primes each frame with the end of the last, which would put
32 KiB in every saved state.
