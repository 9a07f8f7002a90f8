# try-large-changing-url-fails

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** `let t = try { read(url) }; if t.ok { t.value | write(...) }` fails the run with "has changed" if
  the body is larger than the spool and differs from one request to the next.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/try-large-changing-url-fails`, which is expected to fail.
