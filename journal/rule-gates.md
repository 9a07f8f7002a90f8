# A command has succeeded only when all that it was given has

## The problem

Five open bugs let a gate open, or bad bytes be saved, ahead of a failure that was still to come. Each was a hole in an analysis
that tried to name the cases where a reader must wait: five tests in `does_rest_count`, over six bits of a connection. The
analysis left out checked commands and `fail`, since those "fail the run anyway", but by then the deployment had run.

## The rule

The default is to wait. A command leaves an input unread only if every step behind it is on a short list. A gap in the analysis now
costs a wait that `status` names. `after:` on a whole block or call waits for the checks in there.

| Part | Where |
|---|---|
| Whether a connection could still fail | `core/src/plan/doubt.rs` |
| Which results are whole | `lang/src/check/wholes.rs` |
| What is waited for in them | `lang/src/emit/ends.rs` |
| Archives with a reader that may stop | `lang/src/emit/checksums.rs` |

## What was tried

- **One bit isn't enough.** With one, `concat(bytes(header), stdin()) | sh("head")` never ends if a command gave the header, and
  neither does an unchecked server that is given a build's files. So there are two levels: a connection may fail only before it has
  begun, or anywhere. A block is of the first kind, and a join makes its later inputs of the second. The command has one test.
- **It is worked out on the program's own graphs.** The planner puts a store between a `live` command and its readers, and there no
  connection leads from one to the other.
- **A block for the checksum** made an archive fail a run whose branch never read it, as in `if is_packed { unpacked } else { raw }`.
  An existing test caught that. The check is now an empty stream in front of the data, so the usual rule holds: its failure counts
  only if the data is needed. That also replaced the pass that moved checks into branches.
- **The check follows the data through a `repeatable` command,** whose output is saved before it ends.
- **Giving every subgraph an output for its end** was weighed, and not built. Such a step joins the groups of all its commands, so
  programs without any `after:` would have been saved later. Only a `let` that a later `after:` names is marked, and its calls get
  their own copies of treatments. One call may then be fed by `stdin()`, and another not.
- **Only streams carry "may never end".** If blocks did, `after: [verify(server.status)]` would wait for nothing.
- **Sinks.** The rule names checked commands and `fail`. But a treatment with no result, which `after:` used to refuse, may do nothing
  but save. So sinks are waited for where the result has no block. Approvals are too, since a rejection is a failure.
- **A circle can't be written.** A name is defined before it is used, so nothing in a block can wait for a step that names the block.
  There is no check for one.
- The meaning check learnt whole results. In 1,200 programs it found one fault: a whole `each` behind a `take` was refused as a bundle
  whose streams could still fail.

## What it deleted

`BREAKS_OFF`, `STILLBORN`, `JOINS`, `Hazard::Fallible` and four of the five tests, `Check::Beside` with all of `branch_checks.rs`, and
`unwraps`. The compiler is some 300 lines longer all the same, for whole results.

## What it costs

- A checked server that is piped into `grep -q ready` now holds that result until it ends. So does an endless unchecked command
  that is piped something which could fail.
- A reader that exits early has the rest of a checked command's output sent to its engine.
- Taking the first 250 MB of a gzip of 259 MB took 1.18 to 1.42 s, and 0.66 to 0.92 s with `peek: true`, which decompresses it
  once. That was three runs each of a debug build, on a busy machine.
- In a `try`, a damaged archive with a reader that may stop gives nothing, where it gave its start.

## Tried independently

About 110 programs put a `once` deployment behind a check that ends after 3 s, once passing and once failing. They had nested, generic and
recursive calls with `stdin()` or `live` in some, pools, linked items, `keep_going`, `steps`, and 21 ways to pipe a check into a reader that exits.
An approval and an `each` with `keep_going` in a whole block also held through the loss of their engines and then of the root.

- **A whole result lost its checks** in a list, a record, a bundle of calls, `??`, or as the result of an `if` or a block. [Fixed](bugs/gathered-whole-opens-gate.md).
  Both sides of such an `if` are waited for.
- **One `live` command hid all the checks of its `each`.** Such an `each` is now waited for, which may be for ever. That is a wait, and no open gate.
- **`after: [validate(stdin())]` waited for nothing,** if that had no result. It is refused.
- These still go ahead, as the manual says: a named part, also `unwrap(t.part)` of a `try` whose other check then fails; a whole result that is
  given to a treatment; and a block's `live` commands, searches and fallible expressions.
- `gunzip | take` of 40 MiB with a spool of 8 MiB passed for a file and a URL, and gave nothing of a damaged one. From a command it
  ends as `over_limit`, where 0.4.0 passed. The manual now says so.
