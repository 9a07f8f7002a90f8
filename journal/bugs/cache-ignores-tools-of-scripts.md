# cache-ignores-tools-of-scripts

Status: open
Class: A
Group: 15
Summary: A cached command with no image hits after a tool that it doesn't name has changed, such as the compiler behind `make`, or any tool of a host other than the root's. `--reuse` sees only the program that `exec` starts. Use an `image`, or put their versions in `env`.

- **Found by** a model, and opened again by one that reviewed the limits.
- **How it showed.** A cached command hit after a tool that its script starts had changed.
- **Narrowed.** On the root's machine, the key now has the file of each word of the script, the arguments and the services that names a
  program on `PATH`, or by its whole path. Folders go by the same on every machine. The test is
  `a_result_rests_on_each_program_that_its_command_names`, in `crates/cli/tests/runs/contract/cache_warmth.rs`.
- **Why the rest stays.** Nobody knows what `make` or a computed name will start before it runs, and a hand-off's key is needed before it has an
  engine. A hash of all of `PATH` would lose most hits, and still miss libraries. For `--reuse` every command's words would have to
  travel to the root.
- **Test.** `checks/open-bugs/tests/cache-ignores-tools-of-scripts`, which is expected to fail. It covers a tool that another starts.
