# Versions of `cache_folders`

## The problem

A step had one saved state, which was useless once any of its inputs had gone. With branches interleaved that was 13 to 79% of builds:
one branch adds a file, and every other then lacks it. ripgrep took 36 s there, and 8 s in a kept checkout. A kept checkout isn't
right, though, since the product of the removed file is still in it.

## Which state to start from

| Option | Why not, or why |
|---|---|
| Keep the state, and leave it to the tool | `make` and `tsc` ship what they once built. |
| Remove only what was made from the missing file | Nothing tells which that is. |
| A scope for each branch | It helps, and `--cache-from` builds on it. But somebody must name the branch, and a rebase still loses files. |
| **Several versions, and the nearest whose inputs are all still there** | Chosen. |

Sketches, by which the host's store picks a tree, can't see one file in 60,000, and one file decides soundness. So the list of inputs is
cut into pages by the hashes of its paths, and a version has a hash of each page without its times. Only pages that differ are read:
3 for four versions of 10,000 files, in the test.

Dropping the oldest version would let one busy branch push main's out. So the first to go is one whose inputs have the same paths as a
later one's, and being started from counts as a use.

Dependencies are declared, with `dependency_folders`. Guessing by `~/` or by name would be wrong for `~/.m2`, where `mvn install` puts a
project's own modules, and for `node_modules/.cache`.

## How content is stored

Packs were laid out against the last manifest, with tables of extents and a rule for half-dead packs. That has no meaning with many
versions and scopes. An object for each file would take tens of thousands of requests for `node_modules`. So a blob is 1 MiB of a large file,
or a run of small files that ends where a content's hash says so. Its name follows from their hashes, so a tree alone says which blobs
it needs. The price is that one changed small file sends its neighbours too, about half a MiB. Ends go by content and not by path, since
rustc renames its incremental folders in every build.

Scopes of a team share blobs, or a pull request's first save would send everything. That is safe because both the sender and the reader
check a blob against its name. They also share the command's path, since folders come back only where they were made. So a pull request
and main now use one slot, and what a scan doesn't list, such as a pipe, is removed between them.

Eviction by age alone would drop the dependencies from a bucket first. A trim goes through the files oldest first, and reads a step's
versions only when it comes to one of that step's files. A save asks once more which blobs are missing, and sends those again.

The laid-out folders stay in their slot, and the host's store has only the compressed blobs. Lending them as the store lends a
source would need a way to adopt what the command has changed, and a tree for each version would take 430 MB.

## Projects

The program's text would be the same for two projects that use one template, and would change with each edit. An absolute path differs
between CI's checkouts. So the default is the Git origin and the path in the repository, and the log names it when nothing is found.

## Measured

`python3 bench later-builds` builds ripgrep 15.1.0 with one line changed, after a branch that added a file, in turn with a kept checkout.
These are medians of three pairs, with `--jobs 4`, from a debug build on a machine with two to four runnable threads for each core, so they are rough.

| Cargo's profile | From nothing | A later run | A kept checkout | Ratio, and the worst | Target of 1.1 |
|---|---:|---:|---:|---:|---|
| `release` | 41.8 s | 17.8 s | 16.4 s | 1.07, 1.08 | Met |
| `dev` | 25.7 s | 2.46 s | 1.90 s | 1.26, 1.60 | Missed |

With a release build on 32 idle cores and `--jobs 8`, the kept checkout's `dev` build takes 0.91 s, so the target allows 0.09 s. These are
medians of five runs in turn. The second row is an earlier commit, with only that number changed.

| Threads for blobs | Before cargo | Cargo | Saving | The run's end | Ratio, and its range |
|---|---:|---:|---:|---:|---|
| 4 (kept) | 0.24 s | 0.95 s | 0.09 s | 0.04 s | 1.43, 1.25 to 1.48 |
| 16 | 0.19 s | 0.91 s | 0.08 s | 0.04 s | 1.36, 1.17 to 1.39 |

Before cargo, the run starts an engine and puts back the files that the other branch replaced, which a kept checkout doesn't do. Saving
hashes what changed among 400 MB, and sends 10 to 26 MB. That and the end alone are over the allowance. More threads would take memory
on the root too, for each engine, and still miss.

With 40,000 files of 2 kB, of which one changes, a save sends 0.5 MB, against 2.4 to 3.3 MB with 0.2.0. Each run takes about 0.9 s of processor time with either.

## Not done

Engines don't fetch these blobs from each other, since two seldom run one step at once. A run that overlaps another on its machine
has another path, and finds only the versions that were made there.
