# Every wait has the deadline

Promise 4 had five exceptions. In each, a wait was excused by something that could never end it, or had no clock at all.

**Rule.** Every wait for a place, a path or room has `--deadline`. Only a named engine of the run excuses it, and only one that
holds what is lacking and will end.

## Places

- **Who holds it.** `among` describes rivals by their kind, and on hosts it often had to say "all engines". `queued` now names the
  run's `holders`: its engines on suitable hosts that take some of what is short there. Only they excuse a wait, and only they are
  given back. Under a quota all engines count alike, so none is named.
- **Not chosen:** naming only engines whose end would free *enough*. Two runs that each hold half of a host would then both fail,
  though both are on their way out.
- **Who will end.** Nothing says that a `live` command will. A silent one already excused nothing, so the old result hung on whether
  a server printed. The cost: a finite `live` job that holds the only place for longer than the deadline now fails its waiters.
- **A small step passes its run's large one.** The broker asked for nothing behind a kind that was short, so that a freed place went
  to the step that it was freed for. On hosts that left cores idle, and deadlocked when the large step waited for the small one's
  work. Dropping the rule altogether loops: a step that waits for the large one's output takes the place, is evicted, and returns,
  and each eviction excuses the wait. So a step passes only until it has had to give way. Later items don't pass, since an endless
  `each` would starve the large step.
- **A lost engine's host comes last** for that run, for ten minutes. An earlier try marked hosts when an engine was released as
  `silent`, and failed: that flag is set only when places are scarce, and the understudy is asked for before any release. The run now
  says `shun` before it asks. The black hole's case ends in 33 s, of which 30 s is the link's own patience.

## Paths and room

- **`same_path`.** The slot says which run has it. A wait for the same run is excused, unless the step is `live`, or its input has
  filled its share of the disk: only then does it hold its producer back, and so can be part of a circle. The deadline ends such a
  circle and doesn't prevent it. Taking paths in the program's order would, but needs the plan in the runner of commands. The cost:
  a run no longer waits over the deadline for another run's long build.
- **A service's full disk.** A run's waits add up, since each try frees its own files and so looks like a fresh start. Only more
  room than it has ever had renews the deadline. The cost: a disk that stays full for longer ends the runs that it has stopped.

## Two waits that are now refusals

- **A process that can't be killed.** Half a second after a lost command's SIGKILL, the guard looks for one that refuses signals. The
  engine may be dead, so it also writes a note in the engine's folder, which the supervisor adds to `exited`. What a successful
  command leaves behind isn't reported, since nothing replaces it.
- **`resume` with a pipe**, when the saved input had ended. Refusing only a pipe that stays silent for a while would have kept more
  scripts working, but a slow producer would then fail by timing.
