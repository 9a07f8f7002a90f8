# Hidden readers

Five hangs had one cause: a reader that the program didn't write asked for more of a stream than the program does. Each had a
failing case. The options that weren't chosen were rejected from the code, and not built.

## The copy behind a sink that is waited for

The copy read to the stream's end, so a search never stopped.

- **Stop the copy with the readers, and settle a stream that ends short.** A stopped stream skips its data between engines, and a
  replay that ends short is made again for any hungry reader. `--reuse` could take the part for the whole.
- **Commit the short copy only with the readers' own stops.** A scope can't report those while a step in it waits for the gate, so
  programs that work today would hang.
- **A flag on each stop that says whether it is firm** is exact, but must be in credits and in checkpoints.
- **Chosen: a cutoff.** One more step ends the stream once the program's readers have stopped. All that follows sees an ordinary,
  whole stream. That is right only if no later attempt reads further, so the planner proves that the data alone decides where they
  stop. Where a command follows the `take`, the `take` gets a copy of its own and always runs to its end. What can't be proved is
  read whole, as before (`copy-reads-past-varying-stop`).

## Items that stop reading an outer stream

A reader of a stream that could differ waited for its end, so that a cut could compare the two. The `each` keeps that stream for
later items, so the end never came.

- **Let go of the stream after the last item has started.** It mends the two cases, and hangs with more items than `width`.
- **A stream of its own for each item** would lend every chunk anew, and lose the lines of readers.
- **Chosen:** inside an item such a reader finishes where it stopped, since the stamp there names the attempt. The `each` records
  the furthest place, and alone waits for the end. Its keeper no longer counts when a failure's need is traced.

The simulator found three things that this broke or uncovered, in programs written for it:

- A restarted hand-off finished on its own checkpoint's word, and was rolled back for ever. The producer now confirms the place.
- A held failure asked a reader that waited for the disk, and each answer brought the next question.
- A finished hand-off's place was checked only after the stream had been fetched again from there.

## The look-up for `--reuse`

It waited for each input's digest, even of a command that was running again. Comparing the provenance so far with the noted one
doesn't work, since it grows along the stream. So one bit of it now says that it has an attempt of this run, and is cleared when a
result is noted. Hashes of earlier releases had that bit at random, so a result of theirs that waited for another may be missed.
A command still waits for the first byte of such an input, and for all of its `shared` files.
