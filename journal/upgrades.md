# Stored runs across releases

## The problem

A run's record holds its program's text, and `resume` compiles that again. Up to 0.2.0 the record named an *edition*, and every
change of meaning kept its old code for the runs of earlier editions ([compiler.md](compiler.md#editions)). After two releases that
was 110 branches in 54 files. Four bugs were branches that someone had missed: `upgrade-changes-globs`, `upgrade-changes-emit`,
`upgrade-changes-queued-runs` and `upgrade-mixes-shells`. The new `emit` would have had to keep the whole of the old one beside it.

## The options

| Option | Why not, or why |
|---|---|
| Add an edition | Each release doubles what a fix must think of, and keeps wrong answers on purpose. |
| Refuse every earlier run | Nothing to maintain, but an upgrade would throw away each queued and interrupted run. |
| Compare the compiled graphs | It needs the old compiler, or a digest that the old records don't have. It can't see a change inside a built-in. |
| **A fixed list of changes** | A row for each, with a test on today's graph or the text. A wrong "yes" costs one run, which its release can finish. |

The list is `crates/run/src/changes.rs`. The release in a record now selects only formats: the saved state of a treatment in Rust,
that of `write_files`, and how a service finds old outputs.

## What is left off the list

- New checks of files, such as those of links and of `append`'s old file. They depend on the data, not the program, so a row would
  refuse nearly every run. They can only fail a run by name, and a stored run shouldn't leak a file either.
- The null device as the input of a 0.1.0 command. A row would refuse every run with a command.
- 0.2.0's stricter test of status 141 in a plain pipeline, for the same reason. It fails a script that hid a failure.

## What went wrong

- The first check stood after the root had opened its event log, so a refusal left an `events.jsonl` behind. Comparing the whole
  folder before and after showed it. The check now comes as soon as the record is read.
- `append` and `write_files` were on the first list, and would have refused most runs of `7c2986b`. One is a check, and the other a format.
- `sh` has changed since `e4f34fd`, so the upgrade check would have tested little but refusals there. It now spells those scripts
  as `exec(["sh", "-ec", ...])`, and three seeds in four draw until their program must resume.
