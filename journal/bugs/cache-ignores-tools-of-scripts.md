# cache-ignores-tools-of-scripts

Status: open
Part: 1
Summary: A cached command hits after a tool that its script starts has changed, or any tool or passed variable

**Found by** a model, fixing `cache-ignores-tools-and-variables`.

**How it showed.** A cached command hits after a tool that its script starts has changed, or any tool or passed variable
of a host other than the root's.

**Cause.** What a script starts can't be known, and a hand-off's key is needed before it has an engine.

**Tried.** No fix is possible without running the command. A hash of all of `PATH` would lose most hits, and still miss
libraries. An `image` puts the tools in the key.

**Test.** `checks/open-bugs/tests/cache-ignores-tools-of-scripts`.
