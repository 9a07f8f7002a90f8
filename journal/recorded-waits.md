# Recording what each step waited for

## The problem

A model found wrong answers on the page, in Chromium. Each came from something that the events didn't say.

- The critical path went by times. The next `engine_requested` came 2 ms before the last `engine_finished`, so a 10 s
  build was dropped for a 2 s lint. Where engines were asked for ahead, 13 s of waiting for files passed for a wait for an engine.
- Items with one label share a name, so one's success hid another's failure.
- Only the log remembered attempts across `resume`, so a silent attempt's number was given out again.

## The options

| Option | Verdict |
|---|---|
| A tolerance on the times | Not built. It is still a guess, and is no help where all engines are asked for at once. |
| The drawing's edges | Not built. They know no items, and only the first level of a recursion. |
| Search upstream as a command or hand-off starts | Chosen. It follows the running streams through built-ins, and a hand-off takes the answers for its inputs along. Past 256 connections it says that it doesn't know. |
| Make the names of items unique | Not built. It would change what `--again` and `logs` take, and needs every label remembered. Events carry the items' numbers instead. |
| An empty log record for each attempt | Not built. Silent commands would use up `--log-limit`. A resumed root reads the numbers from its events instead. |

Times now only choose among true dependencies. For events without them the page draws no path.

## What went wrong on the way

- The first path stopped at a nested hand-off that had no inputs, and gave its parent's time to the root. It now climbs.
- A command is announced when its files begin to be laid out, so `cat b` "took" 1.9 s. The page takes that wait off.
- The events don't say which of two streaming steps was the slower, nor that an item waited for a pool's slot.

## A log that grows

Each redraw built 10,000 rows. The trial typed searches while 50,000 coloured lines arrived, with both versions at once on a
busy 32-core machine. The longest task in each of three trials took 1,311, 1,351 and 1,392 ms. With 1,000 rows, and
each line prepared for searching only once, it took 207, 151 and 191 ms. Drawing only the rows in sight wasn't tried.

## A failed command's stdout

A shard's failing line came before the last 16 KiB, and so was nowhere. The start is now held too, on the scratch disk.
Every command that prints text to a reader pays for that. These are four alternating runs of a debug build on a busy
machine, with 400 commands that each print 1.3 MB and do nothing else.

| Start held | Seconds | System seconds |
|---|---|---|
| None | 1.70 to 1.98 | 3.2 to 3.8 |
| 256 KiB, chosen | 1.53 to 2.10 | 3.4 to 4.3 |
| 1 MiB, tried first | 2.15 to 2.28 | 4.3 to 5.0 |
