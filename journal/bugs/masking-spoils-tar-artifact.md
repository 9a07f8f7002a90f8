# masking-spoils-tar-artifact

Status: fixed
Class: A
Group: 12

- **Found by** a model. A secret in a plain tar was shortened to `***`, so the files after it couldn't be read.
- **Cause.** Artifacts had the mask for text.
- **Fix.** From the first piece with a zero byte, each hidden byte becomes one `*`, and the log says so. A checksum over a secret, as in a tar's header or a zip, still breaks, as it must. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/masking-spoils-tar-artifact`.
