# Fewer hand-offs for a small command

## The problem

A trace of a chain of `expr` showed that a command passes between threads a dozen times on its engine. On a virtual machine each wake-up of an idle core takes tens of
microseconds, and each step of a chain waits for most of them in turn.

## What was done

- **A spare folder is looked at as it is put aside,** on the thread that is already there. For 20 ms the next attempt takes it with no call and no other thread. The same look
  covers the room on the disk, unless the command has input files.
- **A request goes straight to the guard** if nothing is queued, the guard knows the latest lease, and that lease isn't about to end. Otherwise the leases' thread sends it, as before.
  The last condition came from a test: after a pause, a start could overtake the renewal, and be lost at once.

Three runs in turn on 32 idle virtual cores, of `2c2d6f76` and `084d986f`. The two changes weren't timed apart.

| Row | Before | After |
|---|---|---|
| `commands-chain`, ms each | 4.62, 5.29, 5.02 | 4.29, 3.98, 3.68 |
| Its CPU-ms each | 5.92, 6.91, 6.49 | 5.56, 5.18, 4.74 |
| `commands-pool`, a second | 2,863, 1,577, 2,362 | 2,669, 2,670, 2,846 |
| Its CPU-ms each | 4.34, 5.76, 4.57 | 4.02, 4.07, 3.89 |

The host was noisy, and the pool's rates overlap.

A second, quieter sitting had `616db0ab` against `52d90ca6`, which has many other changes too. Ray ran beside the newer one, on links of 10 Gbit/s, and each of its figures is a median of three.

| Row | 0.4.0 | Now | Target |
|---|---|---|---|
| `commands-chain`, ms each | 4.67, 4.68, 4.68 | 4.46, 4.48, 4.17 | |
| `commands-pool`, a second | 3,044, 3,069, 2,953 | 3,084, 3,110, 3,033 | |
| 2,000 commands ÷ Ray's time | Not run | 0.59, 0.61, 0.66 | 0.45: **missed** |
| 100 dependent commands ÷ Ray's time | Not run | 1.05, 0.99, 0.93 | 0.5: **missed** |

So against 0.4.0 a chain gains about 5%, and a pool nothing that shows. Both ratios are worse than the 0.56 and 0.87 that were measured earlier for 0.4.0, in another sitting and with LTO. [That was no regression](brief-commands.md).

## What wasn't built

One thread of the guard could own a command from its start to its end, and return status, usage and short output in one message. That would save the hand-offs to the spawner and back, the
report of the start, and the wake-ups for two pipes. A bare prototype put six hand-offs at 0.5 ms, of a step's 4. The command itself takes over 1 ms, and most of the rest is the way through the root.
