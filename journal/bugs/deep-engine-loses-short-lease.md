# deep-engine-loses-short-lease

Status: open
Part: 3

- **Found by** CI, twice.
- **How it showed.** On an overloaded virtual machine, a busy tree of 8 levels with `--lease 2s` loses its deepest engines, which
  are then replaced.
- **Likely cause.** Not traced. The second time, the host took 27% of the machine's time, and 119 threads were runnable. Both
  times the deepest engine went first, so depth may shorten the margin.
- **Tried.** Nothing in the product. The tests now have fewer neighbours, which doesn't fix this.
- **Test.** None shows it at will. `check_busy_tree` (crates/cli/tests/runs/faults/orphans.rs) did by chance.
