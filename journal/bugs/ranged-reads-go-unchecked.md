# ranged-reads-go-unchecked

Status: open
Class: A
Group: 16
Summary: `chunks`, `mounted` and most multipart objects are read with no checksum, so damage on the way can reach a command or `append`.

- **Found by** a model, on 0.5.0.
- **More** is in [rule-stores](../rule-stores.md).
- **Test.** `checks/open-bugs/tests/ranged-reads-go-unchecked`, which is expected to fail. It covers `chunks`.
