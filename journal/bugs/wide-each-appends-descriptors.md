# wide-each-appends-descriptors

Status: open
Class: C
Group: 22
Summary: Each unfinished `append` holds a descriptor, so an `each` with more of them than the limit ends as `over_limit`.

- **Found by** a model, as what the fix of [wide-each-descriptors](wide-each-descriptors.md) left.
- **Cause.** It keeps its output locked, which is how another run learns that the file is in use. Closing it between pieces would let two runs take turns.
- **Test.** `checks/open-bugs/tests/wide-each-appends-descriptors`, which is expected to fail.
