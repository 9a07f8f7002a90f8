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
