# A page built round steps

**Problem.** The page coloured engines, and took failure from the run's last event, which names one subgraph. So of
three failed shards one was red, and a killed command was green. It read all logs at once, and kept the last 200,000
characters of each without saying so.

**Decision.** Outcomes come from `command_started` and `command_finished`. A log is a view of its own, which reads one
command. It holds up to 64 MiB of an attempt, draws 10,000 lines at a time, and says what it leaves out. In Chromium on
a busy machine, the last line of an 81 MB log was on the page after 4 s (one measurement).

- **Colours.** The page's content policy allows no markup from strings, so a library must give tokens.
  `ansi-sequence-parser` does, and is one small module. It reads any escape up to the next `m` as a colour, so other
  sequences are removed first.
- **Refreshing.** Replacing a table whenever it differed lost focus and clicks, since a running time differs every
  second. `show` now changes only the nodes that differ, and matches rows by key.
- **Waits.** No event withdraws a pool's request. The status says how many hand-offs still wait, which limits those drawn.
- **The critical path** is a guess from which engine ended last, so it isn't drawn while the run is live.
- **The token** moved from the tab's storage to the site's. Asking other tabs for it would keep it off the disk, but
  fails in the usual case: a link is opened and no other tab is.

- **Times** are records of their own in the log, written when the second changes. A field in each record would have needed a
  second format, and a resumed run adds to the file that it finds.

**Left.** The log view and the graph's layout are the page's own. The binary is built by Cargo alone, so a library has to be
copied into the repository, and the smallest for layout, dagre, is 50 KB of minified code in place of 60 lines.
