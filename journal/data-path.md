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
- **Joining an `each` at its reader** would spare `tree.flow` two of its seven hops. Every leaf would then have to keep
  its output until the root got to it.
