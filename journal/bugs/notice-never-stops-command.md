# notice-never-stops-command

Status: fixed
Class: B
Group: 18

- **Found by** a model.
- **How it showed.** A command whose block also has a later hand-off, or a later `once` command, gets no SIGTERM when its
  host's notice runs out. It dies with the machine, and makes no checkpoint.
- **Likely cause.** crates/core/src/placement/notice.rs:40 goes by what the subgraph could hold (`nests`, `runs_once`), and
  not by what runs there.
- **Elsewhere.** execution/notice.rs:12 keeps an engine with only built-ins and children until that same moment, though the
  manual says that those "move at once". And a `once` command may still start on an engine whose time is out.
- **Fix.** When its time is out, an engine with a running command goes, whatever else its subgraph has, unless the root knows of a running `once` command. None starts there from then on.
- **Test.** `crates/sim/tests/stories/notice.rs`. What is left is [notice-spares-neighbour-of-once](notice-spares-neighbour-of-once.md).
