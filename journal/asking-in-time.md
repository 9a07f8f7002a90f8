# Asking at the right time

## The problem

A hand-off that reads a build's files was given its engine at once. In the benchmark's `staged.flow` 48 engines idled through a build of
120 s, for 7,600 engine-seconds against 605 of work. Hand-offs behind `after:` or an `if` had the opposite fault: they
weren't asked for until they were wanted.

## The design

The forecast gives each hand-off the commands that must end before it has anything to do. Commands tell the root when they
begin and deliver, and the broker asks one start ahead of that.

| Option | Verdict |
|---|---|
| The parent asks when its first input arrives | A parent never sees a stream that goes straight from producer to reader, and a lone byte gives no warning. |
| Remember when each hand-off was needed, from the run's start | It can't use `expect:`, and the first wait for an engine shifts everything after it. |
| **The broker holds wants back** | Chosen. No stream code knows of it. |

A want is held only while its command is seen to work, so a command that is blocked on the held reader frees it within
two beats. Where starts are quick and there is no estimate, an engine is given its step at once, as before, and let go
within a minute if no process has started on it.

## What was wrong at first

- **Putting a step off whenever a command before it was under way.** After a resume, a step's own request has its inputs
  made again. It was then put off for that work, and its return caused it once more. The simulator found this in 1 of
  2,500 seeds. Only an engine that was given on a guess is put off now, and its inputs are kept.
- **Taking a command to be under way while its hand-off was alive.** A settled command never starts, so its readers waited
  for unrelated work on that engine.

## Measured

`python3 bench staged-past staged-expect staged-unknown --seeds 4`, with the development build on a busy machine. The
median and the worst:

| Estimate | Seconds | Engine-seconds | Waited after the build |
|---|---|---|---|
| The last run's | 148, 154 | 1,942, 2,041 | 0 s, 0 s |
| `expect:` | 148, 153 | 2,134, 2,154 | 0 s, 0 s |
| None | 153, 155 | 4,164, 4,235 | 14.7 s, 16.2 s |

The work is 135 s, and the rest is the wait for the build's own engine. Most of what is still paid is the 20 s for which
each shard is asked ahead, since the slowest of 48 starts takes that long.
