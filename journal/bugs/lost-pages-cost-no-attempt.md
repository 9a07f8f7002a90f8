# lost-pages-cost-no-attempt

Status: open
Class: B
Group: 23
Summary: If the disk of every new engine loses 7% to 21% of its first pages, nested steps are redone without end. The run should fail by name.

- **Found by** a model, with the simulator.
- **Seeds.** 311267037 at size 6, 743301559 at size 15, and 720131958. On earlier builds also 92106214 and 800029794.
- **Cause.** Each lost page starts several new engines, which lose more. No loss of a page counts toward any limit. The simulator
  lets each engine lose 8 pages, so its faults never end either. These seeds lose about 700 to 1,300. With a limit of 64 for the
  whole run, all pass.
- **Tried.** Nothing was built. A count of pages would fail a run that one removed folder has cost thousands, and that would recover.
- **Test.** None yet.
