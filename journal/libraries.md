# Hand-written parts against their libraries

Each was measured on a shared 32-core AMD EPYC virtual machine under other load (20 to 32), with the two versions run
alternately. A part stays only if it wins.

## TLS records: kept

`cargo run --release -p offshoot-link --example records` seals and opens messages in one thread, with no socket, through
the link's record layer and through rustls 0.23's unbuffered API. Medians of nine rounds, in two runs:

| | Ours | rustls |
|---|---|---|
| 256 KiB | 33.3 and 52.6 µs | 39.7 and 62.3 µs |
| 100 bytes | 289 and 342 ns | 417 and 552 ns |
| One end of a connection at rest | 750 bytes | 3,730 bytes |

rustls takes 19% longer on bulk data and 44 to 61% longer on small messages, and the ranges of a run don't overlap. Despite
its name, that API allocates each record that it seals and copies each that it opens. The cipher is about an eighth of a
relay's CPU, so the gain there is only 2%. Memory decides: a root with 3,000 peers saves 9 MB on their control
connections alone, out of the 19 MiB that it has at rest. Measure again when rustls opens records in place.

## The pool of workers: kept

The other version gave each task to tokio's `spawn_blocking`, with the same limit of 4,096 threads and the same idle time,
and ran a task's successors on its thread. A lower limit isn't an option, since steps that block would starve the one
that frees them.

| Program | Ours | tokio |
|---|---|---|
| `relay.flow`, 1 GiB, three runs | 0.97 to 2.70 s, 7.3 to 10.1 CPU-s | 0.91 to 1.69 s, 7.2 to 7.9 CPU-s |
| 20,000 tiny files, two runs | 1.34 and 1.48 s | 1.51 and 1.52 s |
| 3,000 items at once on one engine, each hashing 1 MiB, three runs | 8.7 to 12.8 s, 166 MiB | 17.8 to 18.6 s, 241 MiB |

The first two differ by less than their noise. The third decides: tokio starts a thread for every task that finds none
idle, and ours starts one beyond the number of cores only when the queue stands still.
