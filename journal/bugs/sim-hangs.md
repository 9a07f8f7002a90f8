# sim-hangs

Status: open

Found by a model, with the simulator.

**How it showed.** `--seed 201021633` stands still after the spool has refused two pages.

**Tried.** Only a reading of its status. No engine is awaited, so it isn't the broker. A linked item's steps all wait for
memory, while an earlier item's `file` waits for its reader.
