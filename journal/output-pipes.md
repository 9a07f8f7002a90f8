# A fast output through a narrow pipe

## The problem

A writer may lend its pages to a pipe with `vmsplice`, and fill them again once the pipe has given them up. So an output's pipe keeps its 64 KiB, and is read
directly. That halved `cat`: for each 64 KiB the command slept, the runtime woke, and the core handled a chunk. The roofline is `cat` between two wide pipes, about 2 GB/s.

## Options

Three runs of each in turn, on 32 idle virtual cores, in a release build without LTO. The base is `2c2d6f76`, in which a sink still reads its output back.
All the others are `084d986f`, on the branch `experiment/vmsplice-trap`, where `X_OUT` chooses one. The second column is 3 GB through `cat` on another engine into `count`.

| Reader | `bench cat`, GB/s | With no sink, GB/s | Its CPU-s/GB |
|---|---|---|---:|
| The runtime (before) | 0.264, 0.479, 0.522 | 0.60, 0.58, 0.57 | 7.8 |
| A thread that gathers whole chunks, and sleeps | 0.552, 0.594, 0.612 | 0.49, 0.69, 0.74 | 6.8 |
| It spins for up to 200 µs | 0.735, 0.806, 0.786 | 0.83, 0.87, 0.94 | 6.8 |
| **And reads one page first** | 0.831, 0.787, 0.832 | 0.94, 0.98, 1.19 | 7.0 |
| Wide until the first `vmsplice`, with no spinning | 0.750, 0.879, 0.899 | 1.11, 1.10, 1.26 | 6.4 |

A shell's pipe gave 1.03 to 1.41 GB/s. The old reader's first run was the first on a fresh machine.

## The choice

The trap is about a tenth faster, and lost. Its seccomp filter needs `CAP_SYS_ADMIN`, and a command that wants a listener of its own then fails. The prototype also
knows only native calls, and a lender waits until the wide pipes' readers have caught up. It isn't an option on main, since a tenth doesn't pay for a second mechanism.

What the thread does, in `commands/src/attempt/gathering.rs`:

- **It exists only while the output is fast.** It starts after 1 MiB at 200 MB/s, and leaves when a chunk is under half full at that pace, or its reader is 20 ms late.
  So a slow output has no thread, and a fast one's bytes wait at most 5 ms. Logged and checkpointed outputs aren't gathered.
- **It spins only on a spare core:** fewer threads can run on the whole machine than this process has cores or quota. It also yields between polls. On a busy
  machine it sleeps, which is the table's second row.
- **It takes the pipe out of the runtime's epoll.** Otherwise each write would still wake that.
- **It reads one page first.** The kernel wakes a writer only when a read ends, so the writer now wakes while the other 60 KiB are copied. That gave a tenth with no sink, and
  nothing that three runs can show with one.

No page leaves the pipe before it has been copied, so lenders are as safe as before.

## What it costs

An engine has up to four such threads, each with three chunks outside its budget. That is at most 12 MiB, and nothing for an engine whose chunks are under 256 KiB.

## Against 0.4.0

In a second sitting, `616db0ab` gave 0.275, 0.561 and 0.521 GB/s, and `52d90ca6` gave 0.789, 0.774 and 0.759. **The target of 1.3 is missed.** A profile on a busy machine has most of
the time in the links and the workers, and the pipe's thread isn't the only limit: even the trap stays under 0.9 with a sink.
