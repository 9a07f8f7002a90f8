# What a run has seen is never revised or forgotten

## The problem

Recovery rests on one comparison: a source or a `repeatable` command that is read again must give what it gave before. Five open bugs
were each an exception to it, made for a good reason, and each let a run mix two versions and exit with 0.

| Exception | Why it was made | Now |
|---|---|---|
| Each `try` kept its own finding that a path was missing | So that a resumed step gave the same answer | "Missing" is a version in the table of identities. Other looks, plain reads and `resume` must agree. |
| `resume` took the saved end of `stdin()` back | A killed producer looks like an end | It is final. |
| Remade output that didn't fit in the spool went on uncompared | Running again is how a late reader gets what the spool couldn't keep | It is compared in up to 256 stretches. |
| `emit` stayed `repeatable` though its times were saved | To save files early | It doesn't. `live` saves early. |
| `tar` kept only 512 paths of an endless input | So that its state could be saved | It keeps all. |

## What was tried

- **Stretches.** An attempt notes its offset and digest wherever its output passes a multiple of a power of two, and doubles that as the
  output grows. They are the state of its last checkpoint, so no format changed. An output under one chunk has none.
- **A stretch that differs doesn't end the run at once.** The attempt may be one that fails and is retried, such as a download that
  prints an error page. It is only held back, until the attempt succeeds or the spool is full.
- **The whole spool is given to a stretch only while every reader waits for it.** Otherwise a slow reader of what had been compared
  would fill the spool, and look like a stretch that doesn't fit.
- **The script for `diverged-build-past-spool-saved` reads with `head`,** which [now waits](rule-gates.md) for a checked producer. So
  the new tests use `take`.
- **`finally` looks afresh.** A program may find that its cluster's file is missing, have a command make it, and read it to clean up.
  Held to the first finding, it would leave the cluster running.
- **`resume` doesn't list a glob of objects again,** since the journal doesn't say whether that one matched. Nor can it ask for a URL
  whose query it hasn't kept. A later look at either is still compared, so two findings are never mixed.

The simulator passed 4,000 fresh seeds, and 1,000 of a program whose build is remade for late readers.

## What it deleted

`engine/src/root/reopening.rs`, `without_work`, the reopening in `sources/intake.rs`, the uncompared branch of `on_no_room_to_compare`,
`may_keep_several` and `RECENT_PATHS`: about 130 lines. With the stretches and the version for "missing", the code is some 170 lines longer.

## What it costs

- A finished `repeatable` command's checkpoint grows by up to 4 KB for each large output.
- A remade output of over 256 spools ends as `over_limit`, where a reader that wasn't `once` used to get it unchecked. Under that size a
  `once` reader now gets it, where it used to end the run: 70 MB passed through a spool of 16 MiB.
- A file that appears where a `try` missed it refuses `resume`, until it is taken away.
- Behind an endless input, `tar` of several items stops saving its state after about 1,300 paths, and the input is then all kept.

No speed was measured.

## Tried independently

- A file, URL, URL with a query, secret URL, object or glob came after a `try` had missed it. A second look at it failed the run, also after a
  `resume` that hadn't looked again itself. A missed file was noticed under other spellings, through a link, by a glob and at a service's take-over.
- **A missed glob bound only looks by the same glob.** That is [fixed](bugs/missed-glob-misses-other-reads.md).
- A build of 60 MB was remade through a spool of 8 MiB, with and without 6 MB of another stream waiting. It passed, and ended as `diverged` if
  its first or its middle byte differed. The `once` reader never saw an end then.
- `tar` behind `stdin()` noticed a clash 3,000 paths apart, and ended as `over_limit` when its input outgrew the spool.
- A longer or shorter `stdin()` was refused.
- If a command of the run makes the file that a `try` has missed, `resume` refuses too. Only a sink's write is known as the run's own.
