# cache-ignores-tools-of-scripts

Status: open
Class: A
Group: 15
Summary: A cached command with no image hits after a tool that its script starts has changed, or one of a host other than the root's. Use an `image`, or put their versions in `env`.

- **How it showed.** A cached command hits after a tool that its script starts has changed, or any tool or passed variable of a host
  other than the root's.
- **Why it stays.** Nobody knows a script's tools before it runs, and a hand-off's key is needed before it has an engine. A hash of all of
  `PATH` would lose most hits, and still miss libraries. Bazel has the same gap, and Nix closes it with a sandbox.
- **What is offered.** An `image`, whose digest is in the key. So is the file that `exec` starts on the root's machine, and a version in `env`.
- **Opened again** by a model that reviewed the limits: no fix had been shown to be impossible.
- **Test.** `checks/open-bugs/tests/cache-ignores-tools-of-scripts`, which is expected to fail. It covers a script's tool, and no other host.
