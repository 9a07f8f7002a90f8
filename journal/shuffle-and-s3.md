# The two shapes on which a peer wins

## The problem

A shuffle of 1 GB took 1.8 times Dask's time, and 0.5 GB from S3 and back 1.5 times Ray's. The aim was 1.0 for each. **Both are missed.**

The rig is that of [the earlier figures](earlier-figures.md#fast-links): four workers on links of 10 Gbit/s, and warm, unencrypted peers. Builds had no
link-time optimisation, and every answer was checked. There were two sittings of three rounds on 32 virtual cores. **Only the first round of the first was quiet.** In
each of the others the cores waited 120 to 500 s for their host, so those are given only to show the worse runs. Profiles are from a busy machine.

## The shuffle

| Phase, ms | Least | How that was found | Offshoot ends it at |
|---|---:|---|---:|
| The root and eight engines start | 40 | Offshoot's own | 40 |
| Four scripts write 256 MB each | 110 to 135 | The same scripts in a shell, in the two calmer rounds | Not seen apart |
| Their files are read and lent | 0 | | 356 |
| Each link carries 256 MB | 205 | Arithmetic | 622, from 261 on |
| The last files are laid out | 0 | | 643 |
| `cksum` | 47 to 72 | In a shell | 740 |
| The output is acknowledged, and the run ends | 40 | Offshoot's own | 779 |
| **Sum** | **442 to 492** | | **786**, and Dask 410 |

**The commands and the links alone take 362 to 412 ms, which is Dask's whole time.** Dask's functions write and read no files, and it sends each piece as soon as that is made.
A kept file can't be sent before its command ends, and `cksum` can't start before its files are whole. So an engine that cost nothing would only draw level.

| Tried | Seconds | Without | Kept |
|---|---:|---:|---|
| A feed is confirmed before it is written, so that the next comes meanwhile | 0.80 (0.81) | 0.79 (0.80) | No |
| `--memory 1GiB`, so that nothing is spooled | 0.74 (0.98) | 0.79 (0.80) | It only shows the spool's share |
| Five chunks of a kept file are read at once. Medians of three noisy rounds | 1.28, 1.05, 0.81 | 1.39, 1.07, 1.30 | No. Its best run took 0.78, against 0.79. Commit ff7837b8 has it |

The first guess was the spool, whose writes were 26% of the processor time. But they run beside the transfer, and cost it 40 ms. The second was that one thread reads a kept file.

The largest loss is that the links wait for the producers. Items are joined in order, so three of the four links carry nothing until the first producer's files have all been read.
A trace of those reads, on the busy machine, showed why that is slow. The first 62 MB took 420 to 480 ms, in pairs of chunks, one pair for each new huge page of the heap. Once the
engine had begun to spill, and so to use its buffers again, as many reads took 50 to 140 ms. Clearing new pages was 28% of all processor time, most likely because this machine's host backs memory at its first touch.

Not built, for lack of time:

- **Spill a kept file's chunks at once.** Their pages only point into the file, so the heap needn't grow at all. The core doesn't know which pages are free in that way.
- **Let readers fetch from later items before the first is joined.** With the one above, that could save most of the 190 ms between the scripts' end and the last link's start.

## From S3 and back

| In the quiet round | Seconds | The engines' CPU-s |
|---|---:|---:|
| Ray | 0.45 (0.52) | 1.3 |
| Before | 0.79 (0.91) | 6.5 |
| **Up to eight parts under way for each body, where its buffer held two** | **0.70 (0.82)** | 6.4 |
| And ranges of 4 MiB, from 1 MiB on. Not kept | 0.72 (0.75) | 6.2 |
| Only `--memory 1GiB`, for four parts of 8 MiB | 0.76 (0.78) | 6.4 |

In the five noisy rounds, medians went from 1.41, 1.10, 1.87, 1.65 and 2.02 to 1.35, 1.02, 2.23, 1.42 and 1.30. The older `170afbc9` took 0.69 (0.88) a few minutes before the
quiet round, with two parts, so sittings differ by as much as the gain. That leaves 1.56 times Ray's time.

A body's parts may now take three sixteenths of `--memory`. The budget counts them, and has them shed when other work needs the room. Parts in scratch files are still sent four at once.
One upload peaked at 98 MiB of 256, against 69, and six at once at 190, against 176. Limits of 64, 96 and 128 MiB held too.

**What stands in the way is processor time.** In that round of `170afbc9` the store took 7.2 CPU-s and the engines 6.3, so about 24 of the 32 virtual cores were busy until the last command ended, at 0.58 s. Ray and the store took 7.7 in all.

| Of the engines' time | Share | Why it stays |
|---|---:|---|
| MD5 of each download | 19% | It is the only checksum that these objects have. It can't be shared among threads |
| MD5 of each part | 20% | It is the one checksum that every store verifies |
| `cat`, and both ends of its pipes | 12% | The program asks for it |
| New pages | 12% | |
| BLAKE3 | 5% | It names what is staged |

The peers check nothing, and run no command. After the last command come 110 ms in which its parts arrive, and the root looks at, completes and lists the objects.
Their requests follow one another, and each guards against a known bug.

## The other five shapes

A later, quiet sitting, with nine runs of each build in turn. Each cell is the median of the rounds, and the worst run, in seconds. `80e323f0` has other work of the same day too.

| | Chain | Scatter | Fan-out | 2,000 commands | 100 dependent |
|---|---:|---:|---:|---:|---:|
| `170afbc9` | 1.24 (1.74) | 1.02 (1.07) | 0.86 (1.74) | 0.65 (0.68) | 0.34 (0.36) |
| `80e323f0` | 1.24 (1.25) | 1.05 (1.19) | 0.86 (1.00) | 0.66 (0.73) | 0.35 (0.46) |
