# loss-reruns-bystanders

Status: open
Class: C
Group: 8
Summary: A lost engine can make finished commands on other engines run again, above all if their `each` ran on another engine and has ended.

- **Found by** a model, in the excuses of `docs/losses.md` and of the simulator's `check/bystanders.rs`. Answers stay right.
- **How it shows.** A loss costs work that wasn't on the lost engine, or time, in these cases:
  - An `each` on another engine has ended, and its lineage has gone with its frame. Every item runs again.
  - An item rests for lack of memory, and is made again whole, with all the commands inside it. Seed 5102036 with `--faults kill,wave,vanish` may have been this.
  - Losing an item that has over 48 items of its own may start all unacknowledged work again.
  - A producer's engine has left, and its reader is lost.
  - Lineage is full while half of the spool is too, so the oldest records go.
  - An item gave over a 64th of the memory for work as bytes, and an earlier one is lost.
  - A reader starts late after `resume`, and needs more than the others.
  - In a full named pool, a reader keeps its slot if it has given way before, or if its own input didn't go back.
- **Two more seeds** fail the same check with those faults, which makes 3 of 4,000. Seed 5102036 now passes, with no fix aimed at it.
  - In 5102303 a producer's engine has left, and so has its reader's. The reader after that is lost twice. It fails in 0.5.0 too.
  - In 5101672 a duplicate wins against an engine that has vanished. Its item starts again once that engine is let go, gives way, and then runs its command for output that it has to give from the start. Why it is needed again is untraced.
- **Tried.** Nothing yet. The first needs a guest's lineage to outlive its frame, or to go to its owner.
- **Test.** `checks/open-bugs/tests/loss-reruns-bystanders` shows the first.
