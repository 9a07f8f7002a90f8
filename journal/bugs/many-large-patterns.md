# many-large-patterns

Status: open
Class: B
Group: 9
Summary: Hundreds of items at once, each with a large regular expression of its own, can slow a run so much that its root doesn't answer `status` for over 30 s.

- **Found by** a model, testing filters in items.
- **How it shows.** With `--memory 64MiB`, on a loaded machine, this hadn't ended after 55 s, and `status` then got no answer in 30 s:
  `range(200) | each(n => range(200) | filter(i => matches(pad(i, 8), "^\\w\{5\}{pad(n, 3)}$")) | count(), width: 200) | to_json() | write("o")`.
  That was so before [the catalogue](../many-filters.md) too. Over a shared stream of 200 files it is now the same, at 35 MiB. Before, that
  form answered, but took 101 MiB. With 10 files it ends, and is right.
- **Likely cause.** A pattern that there is no room to [keep](regex-per-item-memory.md) is compiled again for each step, and a short step runs
  on the engine's own thread. It wasn't profiled.
- **Test.** None yet.
