# When `once` is claimed, and how `live` is saved

**`once`.** It was claimed in the journal as soon as its blocks had arrived, while its `files` were still being built. So a
failed build, or the loss of the waiting engine, ended the run for good with no deploy made. Now the runner lays the
files out, says that it is ready, and starts the process only after the claim. The claim also waits for the first of
`stdin` or `pipes`. Waiting for all of them would spool one input while another is made from it. If one of them depends on
`stdin()` it doesn't wait for those, since a prompt must come before its answer.

`resume --again` is a setting of one incarnation, and the journal's format is unchanged: a second claim is the same entry.

**`live`.** Its output must be durable before anyone reads it, and another attempt must append. Three designs:

| Design | Verdict |
|---|---|
| Call its outputs deterministic, so that each store commits alone | A store could complete without the command's end in the journal, and another attempt would start at offset 0. |
| Send all outputs through one log of its own, as `stdin()` has | The quota, the mirror in object storage and the end's commit would all be written again. |
| Let the command checkpoint after each output, like an `each` after each item | Chosen. The existing cuts commit it with its stores, the last cut is atomic, and a node always starts at its last checkpoint, which is appending. |

Readers use `_follow`, which gives what is acknowledged so far. A group commits at most every 250 ms, and that bounds the
delay. Eight runs whose root was killed at different times and resumed with `--again` all kept what they had shown, and
then appended the whole second attempt.

## Starting again

A channel ended with its ingest machine, and `--again` gave segment 0 a second time. A node already starts at its last checkpoint, so
`restart` only has the root grant each claim. The checkpoint's state now counts the files, and the attempt finds that and its offsets in
its environment. The claim is still a commit, so that what the attempt is told is durable.

| Option | Verdict |
|---|---|
| Pass over names that were saved | It would drop a camera's new segment 0 in silence. |
| Put the counts in `env` | They would be part of a tape's basis, so nothing would thaw, and of the key of `cache_folders`. |
| Start again after a failure too | A wrong URL would loop for ever. A script can loop by itself, and knows where it is. |

`--attempts` would have ended a channel at its fifth loss in a month. Resetting it on progress would let a command that prints a line
and kills its engine loop, so it is reset by ten minutes of progress without a loss.

In the simulator each attempt prints other bytes, and the oracle takes each byte from the last attempt that was told of an earlier
offset. So output of a lost attempt that gets through, or a wrong count, shows as wrong bytes.
