# Direct channels against relaying through parents

## The problem

Two engines that exchange a stream may be far apart in the tree. Passing it through every engine between them is simple,
and needs only the connections that leases already use. Sending it straight needs addresses to travel, and a fence that
works without the parent in the path.

## Both were built

They differ in one rule, so both are on main: `--relay` turns off bypassing. These are 4 GiB with no faults, as medians of
3 runs on 16 cores.

| Program | Direct, GB/s | Relayed | Direct, CPU-s/GB | Relayed |
|---|---|---|---|---|
| `relay.flow` | 0.92 | 0.56 | 10.7 | 15.8 |
| `nested.flow` | 0.91 | 0.56 | 10.1 | 16.0 |
| `tree.flow` | 0.83 | 0.77 | 17.8 | 19.0 |

With uneven traffic and faults (`python3 bench kill-uneven kill-uneven-relayed`), streams of 64 MiB, 512 MiB and 4 GiB go
down three levels, and two engines of the largest are killed. These are 3 runs on 12 cores, as median and worst.

| | Seconds | CPU-s | MB redone |
|---|---|---|---|
| Direct | 4.34, 4.35 | 35.2, 36.1 | 215, 225 |
| Relayed | 4.83, 4.96 | 44.6, 46.2 | 191, 208 |

Direct is the default. It gains little in `tree.flow`, where each level cuts and joins the stream anyway. A stream with
several readers, or a command's output that another engine's command reads, still goes through the parent, which keeps it.

## Windows and chunks

On a quiet machine, 1 MiB chunks took `relay.flow` from 4.2-4.6 s to 3.5-3.8 s against 256 KiB. Capping the window at four
such chunks then looked free, but `relay.flow` fell 16% behind `baseline`, whose window grew to 28 MiB. The first window is
now eight chunks. A later sweep could not tell any of these apart: see [what limits a byte stream](data-path.md).
