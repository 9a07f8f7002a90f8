# Transport between engines

## The problem

`relay.flow` crosses five TLS hops and must pass 2.2 GB/s on 12 cores, for no more than 1.1 times the CPU of a bare
relay (blocking rustls streams, one connection a hop, no guarantees). The same transport must let a root hold 3,000
peers in little memory, keep control messages quick beside bulk, and lose nothing when connections break. The bare
relay is too slow for the first need, and its two threads and buffers for each connection rule out the second.

## The design

- **A session is a few independent pipes**: one for control and [a few](capped-connections.md) for bulk. Each is an ordered stream with
  cumulative acknowledgements over one connection. Bulk is unordered only because it is spread over pipes, so one
  state machine serves both lanes.
- **rustls shakes hands, and our own record layer takes over** with the extracted keys, as kernel TLS would. Records
  are sealed and opened in a buffer that belongs to the thread, so a connection at rest has none. A test runs it
  against rustls's record layer. There are no key updates: after 2^24 records the pipe reconnects.
- **Busy bulk connections move to a thread of their own**, and back when they calm down. They run the same code there.
- **Only a side that awaits an answer watches for silence**, and any bytes count as an answer. That leaves one hole: a
  flipped bit in a record's length looks like a slow link. So the reader reports where the record claims to end, and
  the sender knows whether it ever sent that much.
- **Bulk data to another machine yields to control messages**: see [overload](overload.md).
- **The relay joins two sockets and copies ciphertext.** It peeks, writes, and consumes only what was written, so a
  stalled tunnel costs it no memory, and sessions need no second kind of connection.

## Measurements

`cargo run --release -p offshoot-link --example relay`: five processes, four xor stages, 3 GiB in 256 KiB messages with
16 MiB in flight, every byte checked, and a control message timed round the same five hops every 5 ms. It ran on 12 of
32 AMD EPYC cores in a virtual machine that other work was using too (load 7 to 25). The rows of one table ran
alternately, 5 or 7 times each. Figures are medians with ranges. The noise is large: compare only within a table, and
trust no difference under about 15%. Unless a row says otherwise, glibc was told to keep freed memory
(`MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=134217728`).

### The result (load 25)

| | GB/s | CPU-s/GB | Control p99 |
|---|---|---|---|
| Bare relay, BBR | 1.61 (1.01-1.84) | 4.45 | |
| Bare relay, Reno | 1.61 (1.28-2.07) | 3.61 | |
| Link | 2.05 (1.77-3.15) | 3.31 | 3.8 ms |
| Link, 1 MiB messages | 2.38 (1.73-2.84) | 3.36 | 3.1 ms |
| Link, glibc's defaults | 1.87 (1.02-2.45) | 4.14 | 4.6 ms |
| Link, 1 MiB messages, glibc's defaults | 2.06 (1.73-2.33) | 4.24 | 4.3 ms |
| Link, the three inner hops through the relay | 1.34 (1.24-1.36) | 6.06 | 3.9 ms |

The bare relay reads a file in memory and checks nothing; the example fills and checks its messages. Single runs of the
first version on an idle machine gave 2.9 GB/s at 3.3 CPU-s/GB, and 3.3 at 3.0 with 1 MiB messages, against the bare
relay's 1.6 at 4.1. With 100-byte messages on the control lane, the ring carries 0.8 to 1.3 million a second, for about
1 µs of CPU a message and hop.

### Threads, pipes and sockets

The baseline here has three bulk pipes, 256 KiB slices, Reno and 512 KiB of unsent data in the kernel.

| Option | GB/s | CPU-s/GB | Kept |
|---|---|---|---|
| Baseline | 2.15 (2.02-2.46) | 4.47 | |
| No threads of their own (two shared workers) | 1.49 (1.03-2.21) | 5.69 | No |
| One bulk pipe | 1.61 (1.18-2.47) | 4.19 | No |
| Two bulk pipes | 2.34 (1.73-2.74) | 4.34 | No: three do better over a long round trip |
| BBR on loopback | 1.84 (1.62-2.14) | 5.60 | No |
| Slices of 64, 128, 512 KiB, 1 MiB | 2.11, 2.44, 2.34, 1.97 | 4.84, 4.19, 4.23, 4.85 | No clear gain |
| Unsent data 128 KiB, 4 MiB | 2.32, 2.04 | 4.39, 4.80 | Less is better |
| Fixed socket buffers of 512 KiB, 2 MiB | 2.37, 2.46 | 4.20, 4.01 | No: they would cap a long link |
| Acknowledge every 128 KiB, 4 MiB | 2.29, 1.89 | 4.15, 4.80 | 512 KiB stays |

In a later series, 32 KiB of unsent data gave 2.84 GB/s at 3.38 against 2.46 at 3.63 for 128 KiB. Connections within a
machine use 32 KiB. Others use 128 KiB, because no fast real network was measured.

A wrong guess: the copy from the read buffer into the message takes 6% of the profile, so decrypting straight into the
message looked like a gain. It gave 2.09 GB/s at 4.65 against 2.06 at 4.48. Probably the cost is the cold destination,
whoever writes it. It needed `unsafe`, and was dropped.

### Control messages on full cores

With up to 30 bulk threads on 12 cores, control messages waited for the scheduler. The last column has 12 busy loops
on the same cores (two runs each).

| Bulk threads | Control p99 | GB/s | GB/s beside busy loops |
|---|---|---|---|
| Do nothing about it | 7.1 ms | 2.46 | 1.09 |
| Yield after each slice (another series) | 2.1 ms | 2.61 | **0.16** |
| Yield after each MiB (another series) | 1.6 ms | 2.27 | 0.55 |
| Ask the kernel for 4 ms turns | 5.8 ms | 2.44 | 1.17 |
| The same, as `SCHED_BATCH` | 5.8 ms | 2.22 | 0.88 |
| **Yield, but not for 100 ms after a yield that took over 1.5 ms** | 1.3 ms | 2.79 | 0.99 |

Plain yielding looked free until it met work that never yields back, which is what commands are.

### A 40 ms round trip

Through a TUN device that returns each packet after 20 ms, one run each: plain TCP got 0.07 GB/s over one hop. The
five-hop ring with 64 MiB in flight got 0.05 with one bulk pipe, 0.08 with two and 0.09 with three. The delay program
carried all five hops, and may have been the limit. Loss was not measured. A delay put on the loopback device itself
would meet Reno, since the choice goes by address.

### BBR on a short path

On capped links that were full both ways, one direction kept falling to a third for half a second. BBR allows two of the
least round trips in flight, which there is a few packets, and its acknowledgements wait behind the other direction's data.
Times of the `busy` row, over its floor:

| Congestion control | Median | Range |
|---|---:|---:|
| BBR, the machine's default | 1.38 | 1.37 to 1.50 |
| Cubic, set on the route | 1.35 and 1.43, in two series | 1.32 to 1.43 |
| Reno, set on the route | 1.26 | 1.25 to 1.35 |
| Reno, once a connection's own least round trip is under 2 ms | 1.37 | 1.32 to 1.46 |
| **Reno on all of a peer's connections, once any has shown that** | 1.32 | 1.27 to 1.40 |

The fourth row probably failed because later pipes open behind a full queue. Reno fills queues and loses packets, so it varies
more. Only BBR is replaced, and a long path keeps it. A second item queued in each lane, the first guess, gained nothing.

### Memory

`cargo run --release -p offshoot-link --example crowd`, with the root's limit at 64 MiB and glibc's defaults:

| Root | Resident | Threads at the end |
|---|---|---|
| Alone | 4.8 MiB | 3 |
| 3,000 peers connected, in 0.6 s | 18.8 MiB, or 4.8 KiB a peer | 3 |
| 3,000 peers each echoing 64 KiB messages | 67 to 80 MiB at peak | 3 |
| 300 peers each echoing 64 KiB messages | 29 MiB at peak | 3 |

### Start-up

Making keys and binding took 24 ms, nearly all of it AWS-LC seeding its generator from CPU jitter, once a process.
Built with `AWS_LC_SYS_NO_JITTER_ENTROPY=1`, it took 0.4 ms. But `cargo install --git` reads no `.cargo/config.toml` of
ours, and neither does a crate with treatments of its own. So the link now takes its key seeds and its random bytes from
the kernel, and never starts AWS-LC's generator. The variable still spares 25 ms on the first connection to S3 or to an
`https` orchestrator.
