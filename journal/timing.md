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

**What is left.** A command such as `head` exits without saying how much it needed, so a failure just beyond that point counts
only if it came first. Reading on would hang an endless input, and make a look at a large file cost all of it. `take` before the
command, or a `try` around it, decides the matter.

Output that a caught command later takes back can also fail a step outside the `try`, which ends the run if it comes first.
Holding that failure until the command's input has ended would hang on an endless input, and another engine can't tell when that is.
