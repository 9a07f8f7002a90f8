# Tests that asserted the machine's speed

CI refused a commit that had passed here. Its machine was slower, and the four tests that failed in the quiet phase had all started in
its first wave, beside the storm of 3,000 and the tree of 80 engines. Their messages were cut off.

## The recipe

`.ci/slow/run COMMAND` plants a slow machine around one command, and slows nothing else.

- **Processors.** A cgroup is frozen for all but 4 ms in each turn, and now and then for 300 ms. A quota would leave one thread its speed.
- **Disk.** `target/tmp` is on a loop device whose FUSE file takes 3.3 ms a request and 20 ms a flush. A small synced file takes 48 ms.
  The throttle of cgroup v1 can't slow a flush.

All figures are from debug builds, on 32 cores with a load of 130 to 290 from others, and a quarter of the time stolen by the host. So the
real slowdown was larger than the planted one.

| Test | A third of the processors' time | Slow disk | Cause |
|---|---|---|---|
| `a_storm_of_300_commands…` | Failed | Failed | It passed the 120 s while it advanced. With more time, it took 64 MiB of 64 |
| `saved_items_whose_results…` | Failed | Failed | It passed the 120 s. It syncs 20,000 files, at 13 a second on that disk |
| `writes_and_syncs_slower…` | Failed | Failed | It missed a window of 4 s, and then `strace` let 0.5 MiB through in a second. The load alone failed it too |
| `faults::system_calls` | Failed, at CI's seed 61 | Passed | `--deadline 5s`. A healthy engine took up to 5.2 s to reach a root under `strace` |

Slow processors fail all four, and so are the likely cause in CI. No regression was looked for by running the earlier commit.

## What changed

- **Patience.** The 120 s count in full while all of a test's processes sleep, and a tenth while one is runnable or waits for a disk.
  [Waiting while anything moves](gate.md#what-wasnt-built) was turned down before, since a crawl from timeout to timeout moves too.
  Such a crawl sleeps, so it still fails at about 120 s. A run that spins fails at 1,200 s. What is lost is that a run which only
  computes up to ten times as long now passes. That is for the benchmarks to find.
- **The slow disk** is a seccomp filter that asks the test, and holds a call until the test has seen what it waits for. Calls are held for
  4/3 of the lease as before, but that is 9 s in place of 3. The old test never delayed a spool, which is written with `writev`.
- **The saved items** are on tmpfs. Their tests are about memory.
- **The deadline** under `strace` is 60 s. It only ends runs in which no engine can start.
- **The tree** had 29 and 68 engines where it expected 24 and 48, since pools let idle ones go after 10 s. In another run a pool
  never filled. The large run now keeps its engines and may have fewer. A second test stops the leaves until all 80 are there.
- **The storm of one stream** must make 300 requests before the first engine comes. That took 5.7 s of its 8, and it now has 24.
- **The quiet phase** runs two heavy tests at a time, and each busy tree alone.
- **One fault of the product:** [guard-code-passes-memory](bugs/guard-code-passes-memory.md).

## Checks

Under the recipe's defaults, each test of the quiet phase passed one to three times, in 24 to 477 s. These planted bugs were found:

| Bug | Test | Verdict |
|---|---|---|
| A root that sleeps, or prints a line every 2 s | The storm of commands, and the saved items | Hung, after 120 s |
| Every thread writes to a file each second | The slow disk | It lost its engines, and gave up after 120 s |
| Errors name another cause | System calls | It didn't fail by the true cause |
| 40 MiB more in the root | The saved items | It took 81 MiB |
| Pools of 7 | The large tree | 28 and 56 engines |

Two plants passed, and were no bugs: a write by the thread of leases alone, since the core renews too, and a cut journal, since the ledger
still knows which files were saved. Both explanations are from reading, and weren't traced.

## Wrong guesses

- **The disk,** since the tree writes 8 GB beside the others. It doesn't fail the test of system calls.
- **Seed 61 is special,** since it failed both here and in CI. In 22 more runs of it and of 73, no `resume` needed an engine at all.
  Why it is the one to meet the deadline wasn't found.
- **The storm's heap leaks.** It levels off at 31 MiB.
- **A held call stays held.** Freezing interrupts it, and it comes back as a second call. The filter now makes that wait killable only.

## Left

A starved root does more work for the same storm. Steps checkpoint by the clock, and at 64 MiB those of 300 items don't fit in the store,
whose leaves are then written and read back in turn. That led a profile of the root. The storms take 18 to 36 s on a quiet machine, and
took up to 465 s here. Smaller leaves would make each miss cheaper, and weren't tried.
