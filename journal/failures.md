# Failures that don't end the run

**Problem.** `try` and `keep_going` let a run outlive a failure, so a failure has to survive lost engines, replays and
`resume` like any other result. One attempt at a test may fail and the next pass, and the outputs must not mix the two.

**Options.** Only the last was built, so there are no figures to compare.

1. An end that carries the failure's name and message. Positions are copied everywhere and compared for equality, so
   they should stay small. It also says nothing of a failed command whose outputs nobody reads.
2. Failures only in marks, which a `try` reads off its frame. The planner then can't see that `ok` depends on every
   command inside, and that matters: `if tests.ok { deploy }` must store the tests before the `once` command starts.
3. Failures only as streams. One stream of all failures joins the whole run into one group under `--keep-going`, and
   nothing would be acknowledged.
4. Three small things. An end only says that it failed, and at which `try`. The compiler turns a `try` into ordinary
   streams of failure records, so groups, storing and recovery need nothing new. Uncaught failures rise in last marks.

**A wrong guess.** We first meant to acknowledge the sound sinks of a group that has a failed member. But `resume` runs
the failed test again, the test needs the build's output, and a second build would contradict the saved one. So a cut
with a failed command is never acknowledged, and what feeds a command that keeps going is stored, which makes it a
group of its own. The price is that the two commands no longer overlap.

**What the simulator found.** An `append` inside a `try` showed as much of a failed stream as happened to be
acknowledged by then, in 24 of 10,000 seeds. A live sink now takes all of a caught stream. An `each` also forgot the
marks of stored commands, in 2 of those seeds.

After a `resume`, `if t.ok { t.stdout }` could run for ever, in at least 6 of 100,000 seeds. The branch needed the stream again,
so the command ran again. That retracted `ok` only when it ended, by when the branch had used the stream up, and needed
it once more. Unrepeatable data that has to be made again twice is now retained.

A `fail` first ended its outputs as a failed command does, which left a red test's reports staged whenever the program
also read the `fail`'s result. It now has an end of its own, which can be acknowledged.

**Errors of built-ins.** These were first left out, because how much a built-in emitted before its error depended on how
its input was cut. Treating every built-in in a `try` as unrepeatable would mend that, but each one upstream of a `once`
command would then have to be stored. Instead the few that reject input now emit all that precedes the fault, and stay
repeatable. Three things stood in the way:

- Zstandard doesn't say what a failing call wrote, so each call now either reads or writes.
- Whether a step got to its error before its readers stopped is down to timing. So it reads to its end, which would hang
  an endless stream before `filter | first`. The compiler therefore leaves out lambdas that can't fail.
- A missing file may be there on the next attempt. A step of its own looks first and journals the answer. Had `read`
  itself reported, `ok` would have waited for the whole file, and `if t.ok { t.value }` would have spooled it.

**Any expression.** An argument that fails has no step to report it. So in a `try`, a step of its own tries each expression
that could fail, and a built-in's arguments are tried before it starts. A file is passed on only once it is whole, since its
reader can't take back a header.

**A command whose input fails.** What it had printed by then was down to timing. Holding its output until its input ends
would stop a pipeline from streaming. So it streams, reads a failing input to the end even after it has exited, and takes its
output back if that input fails, as after a lost engine. The price is that a command downstream may start twice, or start on
output that is then taken back. The meaning check met the second in one of some thousands of programs.

**A wrong output.** One seed in a million ended as a success with a short output. A `repeatable` command that kept going
failed, its engine was lost, and the next attempt passed. The first attempt's failed end had reached a reader, and nothing
retracted it, since the connection counted as repeatable. A command that keeps going is now never repeatable.

## The last lines of a stopped command

A cancel or a failure used to end the root at once, so lines on their way were lost, and so was everything printed during
the grace period. Letting every killed command go on logging would have mixed its lines into its next attempt's. So only
the end of a run is heard out: no attempt can follow it. A success waits for nothing, and any other ending waits one
round trip, or as long as its commands take to stop. In 17 endings compared with the earlier behaviour, none took more than
0.6 s longer.
