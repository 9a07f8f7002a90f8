# Hits travel by reference

## The problem

A hit is played by a command on the root, so its bytes crossed the root's link in every run, and twice if that host hadn't had them.
Hosts that had read the same result a minute earlier got all of it again.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Locators, or a snapshot | They are plain data, which can be committed, while an entry may go at any moment. A hit's stream would differ from its miss's, and so would the keys of its readers. |
| Play the hit on the reader's engine | A hit must ask for no engine, and may have many readers. |
| The root reads it, and sends hashes in place of bytes | It would still come in over the root's link. |
| The cache as a pretended engine that holds chunks | Engines with no keys would each fetch from the root, with no line. |
| **[Loans](references.md) that carry an address in the cache** | Chosen. |

A loan needs its chunk's CRC, which is why objects got locators. But an entry is our own, so it can list the CRCs. The root stays the
holder, and reads a chunk only when an engine that found nothing asks for it, so lines, pacing and compression are as before. A chunk that
the root can't read either is void, as a dead holder's is. That leaves a gap, the look-up runs again, and it misses. No rule of recovery is new.

The address goes in each loan, and takes about 250 bytes. Asking the root for it would have cost a round trip, and a table with a lifetime.

A host's copies used to be taken from the store by a rename, as mirrors are. Shards on one host read at once, so all but one would have found
nothing. Each result now has an item that stays in place, and counts with its whole size from the start. Every chunk is checked as it is read.

## Measured

A result of 104 MB in 201 files goes to two shards, through a service with roots on hosts and its cache in a bucket. One run of each, in MB
both ways on each link:

| | The root | The two workers | The bucket |
|---|---|---|---|
| Before, the first hit | 209 | 209 and 104 | 104 |
| Before, the second | 105 | 209 and 104 | 0.2 |
| The first hit | 0.5 | 105 each | 210 |
| The second | 0.4 | 0.15 each | 0.2 |

The simulator lends 70% of a hit's pieces, refuses the cache to every third engine, and loses chunks in storms. No seed of 5,000 failed with
`--cached 70`, in which 182 chunks were lost after they had been lent.

A test that dropped an entry in mid-read saw no rerun. Its command was `yes`, whose chunks are all the same, so the host had them all.

## Not done

- Files under 16 KiB pass through the root. Their headers get new dates in each hit, so a parcel of them has no CRC to list.
- Engines that can read the bucket form no line, so it sends a result once to each cold host.
- A miss is still stored by the root, and leaves no copy on its own host.
- Entries share no content in the cache. An object for each chunk would take a request each, and eviction would have to read every entry.
- Lost entries are [found one at a time](bugs/lost-hits-found-one-by-one.md), as a reader comes to each. With 24 hits of 2 MiB in one `concat`, all dropped while their reader
  waited, the reader started 19 times and the commands ran 36 times. With `--spool 8MiB` they ran 261 times. When the root read hits
  itself, it had all 24 before the drop. With 30 hits as the items of an `each`, the reader started twice.
