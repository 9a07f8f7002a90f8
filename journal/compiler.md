# One walk from syntax to graphs

**Problem.** A `let`, an `if` branch, an `each` body, an `on` block and a lambda each become a unit that can be shipped
to another engine. Each must list exactly what it uses from outside. Whether an `if` is an expression or a pair of
subgraphs is known only once both branches have been seen.

**Options.** Only the second was built, so there are no figures to compare.

1. A typed tree, then a lowering pass with a capture analysis for each construct. That is five analyses, and a second
   walk that has to agree with the first.
2. One walk that checks and builds. Variables and wires get symbols that are unique in the program, so a draft graph
   can use anything around it. Closing a draft turns its free symbols into arguments and inputs, in one function.

The second has a cost: a generic treatment is walked once for itself, with opaque types, and again for each set of type
arguments. It also writes the `let`s of a lambda out in place, which can double at each line, so that has a limit.

The formatter works on tokens and keeps line breaks, since they carry meaning. It can't wrap a long line.

**Figures.** Release build, on 32 cores at a load of about 20, three runs each. Every line is a `let` with three calls
and a hand-off.

| Lines | Time |
|---|---|
| 10,000 | 0.20 to 0.31 s |
| 20,000 | 0.40 to 0.42 s |
| 40,000 | 0.85 to 1.22 s |

**What went wrong.**

- The first limits were 4 MiB of source and 2,000,000 parts. A file of calls with a 511-part type then took 2.1 s and
  1.1 GB before it was refused, because each wire holds its own copy of its type. Both limits were halved, which also
  puts the 40,000-line program out of range.
- Widening `Byte` to `Int` while inferring made `concat(bytes, ints)` blame the bytes. A stream of bytes has its own
  form on the wire, so it now fixes its type parameter.

## Editions

0.3.0 deleted them: see [upgrades.md](upgrades.md).

`resume` compiles the stored text again, and marks are kept by the numbers of steps. Giving the right side of `&&` a branch
of its own renumbers steps, and so does a `try` that catches expressions, so an earlier run's marks would have met the wrong
ones. A fingerprint of the graph would only have refused such runs. Dropping the marks would have run acknowledged commands
again. So the record names an edition, which keeps the released layout of steps, and there are never more than those of the
releases that still open. The first lazy `??` wrote its left side out twice, which refused a chain of 16 links; it now groups
to the right.

**Can a migration replace the edition?** The aim was to rewrite the journal once, by the names of steps. But the released
journal has no names: only paths of numbers, and one digest of all labels. Nothing turns those numbers into names except the
rules that made them, and the planner's own steps depend on the whole old graph, so they can't be found by leaving new steps
out of today's. A rewrite would therefore keep every old rule, to compile the program twice, and add to them: ports and
checkpoints for steps that never ran, and new ids for sinks, which are digests of paths and name their staged files and objects.
It wasn't built.

So each branch was turned off in turn, against runs that the release had stopped for that purpose. These could go:

- Five refusals. They are lints, which no recorded program of any age is held to. The parser and loader have no edition now.
- Shared names, and globs that match nothing. `migration.rs` takes the changelog's upgrade steps for them. That showed a fault:
  a `finally` in a file that the program used was no longer run after `resume`.
- Skipping `plain_bodies`, which finds nothing to do in such a program.

These can't. Each run is kept in `crates/cli/tests/service/released/runs-1`:

| Turned off | Run | What `resume` then does |
|---|---|---|
| A `try` has no steps for arguments | `caught_argument` | Refuses: the steps are numbered otherwise |
| nor for a `let` | `caught_let` | The same |
| `&&` has no branch | `eager` | The same |
| A statement's value has no step | `statement` | The same |
| `data` is no step, nor is finding a `size` | `files`, `whole_file` | The same |
| [The first form's](file-trees.md#digests-that-combine) digests | `files` | Ends as `diverged` |
| Its links from `untar`, and its members from `gzip` | `untar`, `gzip` | The same |
| A sink's result has no gate | `result` | Runs an acknowledged command again, to fill the copy that the gate waits for |

With the last turned off, 200 upgrades at random points all passed. So the stored runs aren't made redundant by that check.

The meaning check's random programs, stopped under the release, found what the history check's hadn't: 2 of 1,600 were refused
with the same steps. The release shared a `try` between two copies of its treatment, and so numbered its labels twice. The edition now
does the same (`two_callers`). Where that sharing also pruned outputs twice, the release ran a wrong graph. Such a run may be refused.

## Checking the passes

A pass that pruned a shared graph's outputs twice gave a caller its neighbour's stream, with exit code 0. The rule about who
may share a graph was a comment. Now a verifier checks wires, shapes, variables and sharing after every pass, and a random
test compares a program with one in which each call has its own copy of the treatment. What a built-in or a function can do
(fail, take files, take one value) is a field of its row with no default, in place of lists of names that a new one could miss.

## Folding in place

`insert(m, k, v)` copied the map, since the accumulator's variable still held it, so a `fold` was quadratic. Persistent maps
and lists would have slowed every other use, and changed how values are stored. Instead the evaluator recognises a lambda
whose result is an update of its accumulator, works out the other operands first, and then changes the only copy. Folding
30,000 keys took 24.8 s in the released binary and takes 0.13 s in a development build, on 32 cores at a load of 55.
