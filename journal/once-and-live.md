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
