# Timing never decides

**Problem.** Steps run ahead of their readers, and stop when those stop. So `parse_json() | take(2)` failed on a bad third
line only if the parser got there first, and an `each` of tests whose result went to an untaken branch ran two shards of eight
and succeeded. Whether a run succeeds must follow from the program and its data.

**Effects.** An `each` that holds a command, a sink or `fail` runs every item. That alone would hang a search over an
endless input, so `stop_early` asks for the old behaviour, with failures counted only for the items that a reader needs.

**Built-ins.** Three options were weighed, and only the last was built.

1. Read every fallible step to its end. It is what a `try` does, but almost any arithmetic can overflow, so
   `range(huge) | map(x => x * 2) | first()` would never end.
2. Send the failure downstream as a stream's end, to count where it is read. Its name and message would have to travel in
   positions, which are copied and compared everywhere, and be stored in checkpoints. A reader that merely runs ahead would
   still meet it.
3. The step *holds* its failure, and asks whether its next item is needed. A reader needs it if it waits for exactly that
   input and its own next item is needed, and so on down to a sink or a command. Across engines the question is a message.
   If the readers stop first, the failure is dropped. Nothing is stored, since a replay comes to the same failure, and a
   run with no failure pays nothing.

**What the simulator found.**

- A reader that waits for room can't show what it needs, so the question never got an answer. A held failure now counts as
  a starved reader, which makes the stream in the way spool.
- After a lost engine, a reader may be ahead of a producer that has failed earlier this time. It is taken back first.
- A block has no channel until it exists, so nobody could be asked about it. A question now opens one. Doing that again at
  every look made an engine spin, in 13 of 300 seeds.
- After `resume`, a `take` waited for its readers before it chose a checkpoint. They waited for the `try`, and that for the
  search, whose question nobody answered. What reads a search now starts at once.

**Commands.** One such as `head` exits without saying how much it needed, so a failure just beyond that point counted only if
it came first. It must count always or never, and [never can't be had](bugs/known-timing-decides.md). So the command's step reads
on, and ends when its input has.

- The price is that `head` no longer stops an endless input, so it matters which steps "could fail". The planner's existing mark was too
  wide: it is on every `to_json` and `each`, and on all outputs of a call that holds one such step. The new one goes by types, and follows
  each output of a call by itself. A file's `data` can fail only before its first byte, so only that is waited for.
- Weighed: to let the command's result go on at once, and have the steps before it read on alone. The result could then be
  acknowledged before the failure, and `resume` would never meet it.
- A command that itself fails the run, or is retried, doesn't wait. Its failure would be hidden behind an endless input.

Output that a caught command later takes back can also fail a step outside the `try`. That failure waits for the command's input to
end. Where that input may never end and could fail, the compiler refuses the program.
