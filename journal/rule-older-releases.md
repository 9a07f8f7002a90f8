# Older releases

**Rule: no branch on a release changes how a run executes.** A stored run goes on only if its program uses nothing that has changed
since, and a fixed wrong answer counts as a change. The table is in `crates/run/src/changes.rs`.

## The problem

Some 43 bugs came from old runs, and six were open. 0.4.0 had a table of refusals, but also kept old behaviour where a refusal seemed
harsh: about twenty branches in the compiler, the planner, the built-ins, the sinks and the service. Each let new code act on facts
that old code hadn't recorded. They would also have had to survive eleven other rules that change the same files.

## What was done

- Those branches are gone, with `release` in `Program`, `Plan` and a treatment's `Start`. The core and the built-ins can no longer
  ask. Each has a row in the table. What still looks at a release reads a format or refuses: the names of uploads, the listing of a
  0.1.0 run's outputs, a briefing for an earlier root, and a 0.1.0 root's cancel.
- An argument such as `007` is now a lint, which a stored run is spared like any other.
- A row replaces the older ones that it covers. Three guesses at what a script does became one that looks for signs, and the search for
  forwarded snapshots went.
- Layers lie in `layers-2`. `is_ambiguous`, its mark, the stand-in layers and the covers' own generation are gone.
- A dormant engine compares all its rights with the new root's, but for the run's own folder, which differs between replicas.

## Where the rule was bent

- **A command's `stdout`.** 0.5.0 fails a step whose daemon holds that open. To refuse every command for it would leave no run with a
  command to resume. The new check can only fail a step by name, so it has no row. Kept files have one, since a sound program may
  need `daemons: true`, which a stored one can't be given.
- **"Several teams"** means any team but the run's own, at the first start of 0.4.0 or later. A count of today's teams would miss the worst
  case, in which the guests' token is removed along with `--isolate`. A lone team gains nothing, since it may submit anything anyway.
  Replicas have always recorded `--isolate`.

## Wrong guesses

- `--releases` didn't finish a run that had been refused: the service had already taken it into its own release
  ([bug](bugs/refused-run-stays-with-its-release.md)). Deciding in the service was weighed, but it doesn't know the binary's own treatments,
  and two judges can disagree. The root now says in its ending that it refused.
- The stored run of 0.2.0 that held a mark of each kind of step is now refused, for its `repeatable`. The first two programs for its
  replacement never had their first item acknowledged, under 0.4.0 either, since that item's group ends in a block.

## What it costs

Most stored runs of builds are refused: anything with `after`, `keep`, a pipeline in a script, or one command piped into another. So the
upgrade check draws from fewer programs, and none that resumes has `s3://` outputs. On a busy machine, 80 runs from each of five
releases broke no claim. Of each 80, 16 to 19 were refused and finished by their own release. Each machine pulls its images once more.

## Tried independently

- **States.** 72 from four releases: three programs, locally and in a bucket, that had succeeded, failed or been killed. `status` and `logs` opened
  each. Each went on rightly, or was refused with the same bytes left and was finished by its release. No `once` command ran twice. Two failed
  runs of the first 0.1.0 did the same.
- **Services** of 0.4.0 and 0.3.0 on SQLite and PostgreSQL, and of 0.2.0 on SQLite, with uploads, secrets and succeeded, failed, killed, queued and
  (from 0.3.0) waiting runs. The list, logs, downloads, a repeated key and a rerun worked, and `--releases` finished every refused run.
- **The table** missed [a computed `check`](bugs/old-run-with-computed-check-goes-on.md). By reading, it also missed
  [the narrower modes](bugs/old-run-keeps-wide-modes.md) of files with an ACL that can't be read.
