# Keeping an idle engine under 10 MiB

An idle engine had 12.2 to 15.5 MiB resident, of which only 1.1 was its own. The rest was the 28 MB binary and the C
library. Linux maps at least 64 KiB around each page of a program that is touched, and more if the file is cached in
large folios, as it is after `cp`. An engine calls about 1,100 functions, and they were scattered over 18 MB of code.

Each figure is the VmHWM of two engines in one or two runs, in MiB. The first four rows are from before the binary's
last few megabytes were added.

| Option | As built | After `cp` | Verdict |
|---|---|---|---|
| Fat LTO, one codegen unit | 10.2 to 10.5 | 11.4 to 11.8 | Half as long again to build |
| ... and `opt-level = "s"` for cold crates | 10.3 to 10.5 | 10.7 | Size hardly matters: cold code was never mapped |
| Thin LTO, one unit, `"s"`, identical code folded, packed relocations | 10.4 to 10.8 | | Packed relocations also need glibc 2.36 |
| `MADV_RANDOM` and `MADV_NOHUGEPAGE` on the code | 10.2 to 10.5 | | The same as without: they don't stop fault-around |
| Listed functions placed together | 9.3 to 9.5 | 11.2 to 11.7 | Names match every copy of a generic function, so 4 MB were placed |
| ... with one codegen unit, four whole crates, and no argument parser in engines | 8.1 to 8.3 | 9.6 to 10.3 | 2.9 MB are placed |

Splitting the mapping into 16 KiB areas with `madvise` gave 7.8 MiB, since fault-around stops at an area's edge. It was
rejected. The pages that it leaves unmapped are shared and cached anyway, and a thousand areas cost each engine real
kernel memory.

The list had no hashes, so it outlasted a rebuild, but it aged as inlining changed: a list from 16 codegen units missed
138 functions of a build with one, which gave 10.1 MiB.

## The list was dropped

It cost 1,170 lines, a tracer and a linker script for one target, and had to be made again after every large change.
What it saved was about 3 MiB of code pages, which all engines on a machine share and which the kernel has cached
anyway. Without it, and with 16 codegen units, an idle engine had 11.1 MiB resident against the release's 8.8, of which
1.1 and 0.9 were its own. The last commit that has it is `e4f34fd`, in `crates/cli/layout`.

## Since 0.2.0

The binary has grown from 45 to 60 MB, and nearly all of what engines gained is its pages. These are MiB, with four idle engines, once each.

| | Peak | Its own | Pages of files | With those divided among their users |
|---|---|---|---|---|
| An engine of 0.2.0 | 13.3 | 1.4 | 11.9 | 3.8 |
| An engine of 485f94c8 | 16.2 | 1.6 | 14.6 | 4.6 |
| ... with its code mapped in pieces of 8 KiB from the start | 8.8 | 1.5 | 7.2 | 2.7 |
| The root of 0.2.0 | 23.5 | 2.2 | 21.4 | 13.4 |
| The root of 485f94c8 | 29.1 | 2.5 | 26.6 | 17.0 |

The pieces meet the target, but a small run with one command then takes 110 ms in place of 37. So they stay for engines that are near their limit.
