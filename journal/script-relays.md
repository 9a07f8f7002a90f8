# Relays between a script's stages

## The problem

Each stage of a pipeline ran in a wrapper, and a reader's wrapper drained the pipe. That made `sh` wrong with exit 0 where plain bash
is right: wrappers took signals, a job's input, lines that a job was reading, and `PIPESTATUS`. Of the first 120 scripts of
`checks/scripts`, 0.5.0 gets 29 wrong.

## The rule

No process stands between bash and a stage. `a | b` becomes `a | relay | b`, and the relay drains once the pipe behind it has no
reader. Two kinds of stage keep a wrapper, since bash would get their status wrong:

- A printer, whose 141 is forgiven.
- A job's writer, in a script that may `wait`. Under `bash -c`, an ended job leaves the table with only its last stage's status.

## Options

| Option | Why not |
|---|---|
| A prototype that also dropped the hook for `eval` and `source`, and the wrappers of substitutions. It had a third of the code, and no wrong answer in 1,500 scripts | It stopped catching failures in included text, in silence. |
| Its relay, which was this program with `splice` | A tiny pipeline took 13 ms for 4.7. It also can't be found from an exported function. |
| `a > >(relay) \| b`, which leaves `PIPESTATUS` alone. Not built | It changes `$!` in the stage, gives the program a child that it didn't start, and the shell doesn't wait for it. |
| `a > "$(start-relay)" \| b`, through a FIFO. Not built | Three more programs for each pipe, and a hang if the stage dies before it opens that. |
| A plain `cat` as the relay. Not built | It learns that its reader has gone only by writing, so a silent daemon on the pipe would hold the script for good. |
| Refusing `a \| b &` beside `wait` | It breaks programs that follow the manual. |
| Counting a printer's operands | It would have drained `cat huge* \| head`, and failed it after 256 MiB. Hearing its `stderr` also covers `tar`. |

So the relay is a shell that runs `cat`, and looks for its reader each second.

## What is hard to see

- **`PIPESTATUS` has the relays in it.** In a script that names it, each pipeline is followed by one of `(exit N)` stages with the user's
  statuses. A trap can run between the two, so its text starts with the same. Other scripts pay nothing, and so included text that
  reads its caller's `PIPESTATUS` is refused unless the script names it.
- **Bash has one flag for whether a job gets `stdin`,** and every compound command with a redirection sets it. `{ ...; } 2>&-` hid added
  code from `set -x`, and cleared that flag. Where a job may start, the code is now `eval '...' 2>&-`, which the trace shows.
- `for x in; do :; done` is the one command that was found to leave `$_`, `PIPESTATUS` and the trace alone.
- **`inherit_errexit` stays on,** and a `$(...)` among words turns `-e` off. The other way round would have added words to every `x=$(...)`.


## Cost

Timed by `time` inside the script, with release builds: medians of three, on a machine with three times more work than cores. So
trust the processor time, and not the clock, which is in brackets.

| | Plain bash | 0.5.0 | Relays |
|---|---|---|---|
| `echo a \| wc -c`, each of 200 | 2.7 ms (3.8) | 5.5 ms (9.5) | 6.4 ms (10.5) |
| `seq 1 \| wc -c`, a printer, each of 200 | 3.2 ms (5.3) | 4.3 ms (7.6) | 5.5 ms (11.3) |
| `head -c 2G /dev/zero \| wc -c` | 1.5 s (3.5) | 1.5 s (1.6) | 1.8 s (1.9) |

A pipe adds about 2 KB of text. Text that passes 128 KiB goes to bash in pieces, which `eval` joins.

## Older shells

CI has only bash 5.2. Up to 5.1, bash finds the end of a `$(...)` without parsing it, and a `case` there easily misleads it. After a
change to the added words, run `checks/scripts` with conda-forge's 4.4.18 and 5.1.16 first in its `--path`.
