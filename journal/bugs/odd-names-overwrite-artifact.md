# odd-names-overwrite-artifact

Status: fixed
Class: A
Group: 12

- **Found by** a model. Two artifacts whose names differed only in bytes that aren't UTF-8 got one name.
- **Cause.** `from_utf8_lossy`.
- **Fix.** Such a byte is escaped with a zero byte, which no name has, so the stored name ends in a hash of the real one. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/odd-names-overwrite-artifact`.
