# slow-upload-fails

Status: open
Class: C
Group: 24
Summary: An upload over a steady link of 256 kbit/s fails. Its parts share the link, and the service gives each 60 s, however its bytes flow. Needs python3.

- **Found by** a model.
- **How it showed.** An upload over a steady link of 256 kbit/s fails. Its parts share the link, and the service gives each
  60 s, however its bytes flow. Needs python3.
- **Likely cause.** the service's 60 s for a request include receiving its body (crates/service/src/http/mod.rs:39,141). The
  client sends four parts of up to 2 MiB at once (crates/service/src/client/upload.rs:14), so by those numbers any link under
  about 1.1 Mbit/s can fail. In the first batch, it doesn't try again (line 31).
- **Elsewhere.** the client's own 90 s also run while it sends.
- **Tried.** Nothing yet.
- **A fix to try.** limit silence, not the whole time, while a body arrives.
- **Test.** `checks/open-bugs/tests/slow-upload-fails`, which is expected to fail.
