# broken-download-looks-whole

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** The service fails to open one output while it packs, here with EIO, behind a proxy that speaks HTTP/1.0
  to it. The result: exit 0 and no message, with three of six files.
- **Cause.** At 0.3.0: on an error, `Packing::write` drops its `tar::Builder` (crates/service/src/archive.rs:100), which then
  writes the closing blocks, and the `BufWriter` sends them. So only the broken connection tells of the error, and the proxy
  passes that on as a clean end.
- **Fix.** After an error nothing more reaches the archive's writer, so the archive has no end.
- **Test.** `checks/cases/broken-download-looks-whole`.
- **Cost.** Not measured.
