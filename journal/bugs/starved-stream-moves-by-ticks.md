# starved-stream-moves-by-ticks

Status: fixed
Class: B
Group: 9

- **Found by** a model, after the fix of [finished-items-starve-width](finished-items-starve-width.md), whose narrowed width had hidden it.
- **How it showed.** 8,000 builds of 100 kB on 16 engines, with packs behind them, at 64 MiB and with no fault. Between build 4,300 and 6,300, no command ended for
  45 s or more in four of five trials. The one that was left to run stood still for 324 s. 0.5.0 crawled at 13 builds a second, but never stood still.
- **Cause.** By reading, and by a `status` that showed 200 kB/s. The root's resident size had cut its buffer to 2 MiB, and what can't spill took 1.6 MiB of that. So the
  builds' stream had only its reserved 4 KiB, and a page that small is written only at a tick, every 20 ms. Hundreds of finished items had to pass that way.
- **Fix.** A stream with a starved reader may gather a whole page, while the streams' memory is under a page beyond the buffer.
- **Figures.** On a machine with a load of about 100, the last build ended after about 470 s with 0.5.0 and 640 s before this fix, in one trial each of release builds.
  With it a debug build took 280 and 215 s. The root's peak was 61 MiB with 0.5.0, and up to 62 with it.
- **Limit.** The root still takes twice the processor time of 0.5.0 here, on that debug build, and the packs then run singly, as they did, so no trial was run to its end. That is
  [finished-items-swamp-root](finished-items-swamp-root.md), which may also fill the memory beyond that page.
  Among the packs none ended for up to 43 s with 40 of them (0.5.0: 28 s), and 72 s with 400.
- **Test.** None. The simulator has no resident size, and a real trial takes minutes.
