# notice-never-stops-command

Status: open
Class: B
Group: 18
Summary: A command whose block also has a later hand-off, or a later `once` command, gets no SIGTERM when its host's notice runs out. It dies with the machine, and makes no checkpoint.

- **Found by** a model.
- **How it showed.** A command whose block also has a later hand-off, or a later `once` command, gets no SIGTERM when its
  host's notice runs out. It dies with the machine, and makes no checkpoint.
- **Likely cause.** crates/core/src/placement/notice.rs:40 goes by what the subgraph could hold (`nests`, `runs_once`), and
  not by what runs there.
- **Elsewhere.** execution/notice.rs:12 keeps an engine with only built-ins and children until that same moment, though the
  manual says that those "move at once". And a `once` command may still start on an engine whose time is out.
- **Tried.** Nothing yet.
- **A fix to try.** stop the engine's own ordinary commands at that time, whatever else its subgraph has. Ask for the
  successor of one that must stay when the notice comes.
- **Test.** `checks/open-bugs/tests/notice-never-stops-command`, which is expected to fail.
