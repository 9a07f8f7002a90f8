# small-root-narrows-packs

Status: open
Class: C
Group: 9
Summary: At `--memory 64MiB`, after thousands of builds of 100 kB, the root may start the packs one at a time. The run is right and within its limit, but slow. Raise `--memory`.

- **Found by** a model, with `drive.py main --n 8000 --packs 320 --size 100000` at 64 MiB, in two runs, and partly in a third. It then ran 1.3 packs a second, and 3 once the shelf's entries no longer filled the buffer.
- **Cause.** The root stays at about 50 MiB where it aims at 44, and the shortfall holds later items back. Part of that is [the shelf's entries](memory-outside-the-budget.md), and the rest wasn't traced.
- **Test.** None yet.
