# What limits a byte stream

## The problem

`relay.flow` should move twice what Flink does, for 1.1 times the CPU of a bare TLS relay. It does neither. This is the
search for why, on 12 cores of a virtual machine whose other 20 were busy. Compare figures only within a table.

## Where the time goes

CPU seconds for 4 GiB over five hops, from `perf`, one run each.

| | Offshoot | Bare relay |
|---|---|---|
| The kernel | 19 | 19 |
| The cipher | 4.7 | 4.1 |
| Copies and `xor`, which mostly wait for another core's cache | 7.7 | 4.2 |
| Digests | 2.9 | none |
| Everything else, in about 870 functions | 6.5 | 2 |

Writing the output is a second limit. `pwrite` into a file in memory took 3.95 s for 4 GiB, mostly to allocate pages, and
`dd` did no better. The file's lock lets only one thread in. Flink's sink hashes its input and writes nothing.

## What was tried

Medians of four alternating runs of `relay.flow`. The bare relay took 3.55 s and 29.8 CPU-s.

| Change | Seconds | CPU-s | Kept |
|---|---|---|---|
| None | 4.50 | 40.2 | |
| Copy each record, then encrypt it in place | 4.60 | 39.5 | Yes, since it is less code |
| And let the heap keep 64 MiB of freed memory | 4.53 | 40.2 | No |
| With that, wake the reader only for 256 KiB (`SO_RCVLOWAT`) | 4.62 | 39.9 | No |
| Or never yield | 4.53 | 39.3 | No |
| Or 1 MiB of unsent data | 4.64 | 40.5 | No |
| Or slices of 128 KiB | 4.71 | 41.3 | No |
| Or huge pages for the heap | 4.55 | 38.5 | No: 4% isn't worth 2 MiB steps in a 64 MiB limit |

Encrypting took nearly three times as long as decrypting, so prefetching its input looked like a sure gain. It gained
nothing, and cost 1.5 s itself. Chunks of 128 or 256 KiB, with windows of 4 to 16 of them, were all as slow or slower.

Smaller chunks do help a small item beside the bulk. Its slowest 1% was 8.5 ms with 1 MiB, 6.8 with 512 KiB and 6.1 with
256 KiB, while the bulk took 4.8, 5.0 and 5.5 s. Shorter turns of the core and a fair lock made it worse, at 10 ms.

Two changes elsewhere did pay:

- **A private pipe beside a busy command's.** `cat` spent 2.7 of its 4.2 s spinning on the pipe's lock while the engine
  copied. The engine now copies to or from a pipe of its own and splices, and `cat` takes 2.6 s. The run went only from
  4.7 to 4.5 s, because the sink was next. `vmsplice` would save a copy, but a command that splices its input onward
  could then see a buffer that has been reused.
- **Reading `stdin` without the writer's lock,** from a larger pipe: 4 GiB took 6.2 and 7.1 s instead of 9.7 and 12.3.

## Not built

- **One thread from socket to socket** would keep each chunk in one core's cache, and by the profile might reach the bare
  relay's CPU. It works only while the next hop has credit, and a slow sink takes that away.

## The tree, after references

References took `tree.flow` from seven hops to five, counted on the loopback device, and yet it was no faster. Part of the
measured loss was the build: without link-time optimisation `each-single` ran at 0.45 of `e4f34fd`, and with it at 0.72.

**The roofline.** A hop is four copies (into a record, into the kernel, out of it, into a message), two passes of the cipher and
two of the CRC. The bare relay has the same five hops and no CRC, and costs 9 to 10 CPU-s/GB on 32 cores of an EPYC without
AVX-512. `e4f34fd` takes about 20 for the tree, so 0.6 of that is 1.25 times the bare relay. It now takes 13.5.

Machines differed, and some varied by a third from run to run, so compare only within a row.

| Cause | Change | Gain |
|---|---|---|
| Every `each` ran two widths ahead, so leaves spooled 2.2 GB and read back 4.2 for 10 GB | The lead follows the reader (`each/lead.rs`) | Leaves spool nothing. With the next row, and mimalloc, 390 to 300 CPU-s for 20 GB |
| Half of a dropped item's spool files were removed, and made again | More spare files | Not measured alone |
| 1.3 million page faults for 5 GB | Huge pages for a busy heap | 75 to 69 and 81 to 64 CPU-s on 8 cores with AVX-512. Nothing that could be told from noise on the 32 |
| A holder threw its sample away whenever its link emptied, and so stayed at one chunk a round trip | It adds up the busy time | With the next row, 18.4 to 15.6 s |
| Large pieces were digested under the lock, and again after `chunks` | `Digests`, and `Reads::Cuts` | 13 passes of the CRC became 11 for pieces that aren't cut. 300 to 291 CPU-s |
| Four streams together went no faster than two: the root had 12 threads for 52 peers | 32 threads | With the next row, 15.6 to 13.9 s and 291 to 261 CPU-s |
| The cipher was a quarter of the CPU where AWS-LC has no vector AES | `ring` on those processors | `relay.flow`, 39.5 to 37.3 CPU-s. With AVX-512 it isn't used |
| glibc's one arena was a quarter of a small item's time | mimalloc for small objects in a busy engine | 15 to 30%, preloaded. With fewer searches of the checkpoints, `each-single` went from 0.72 to 0.85 |

What failed:

- mimalloc's `no_thp` turns huge pages off for the whole process, and its commands inherit that. It was found in `strace`.
- A lavish heap took 20 MiB more while 300 pieces waited for engines. It is now off in such a storm, which came after the timings.
- Huge pages from the first 2 MiB on were cleared for runs that ended at once, and stayed when a storm followed. A heap now
  turns lavish after 100 ms without a backlog.
- A larger thread cache in glibc made small items 10% slower, and no fast bins changed nothing.
- Vector copies in place of `rep movsb`: copying went from 9% of the profile to 14%.
- Chunks of 256 KiB cost the tree 24% more CPU, since each has its own loans and releases. Not yielding, more unsent data and
  slices of 1 MiB changed nothing.

Left:

- A window of 4 chunks saved `relay.flow` a tenth of its CPU, and the tree nothing. It wasn't tried on capped links.
- Five passes of the CRC check data that TLS has already authenticated. They stay, since they find a peer's damage.
- The second level spools three fifths of its input, in case an engine below is lost: see [spooling](spool-or-recompute.md).
- The tree switches threads 50 times a megabyte, and the relay 22. Releases could wait and travel together.
- `chunks` still needs its bytes. In the tree they are there anyway.
