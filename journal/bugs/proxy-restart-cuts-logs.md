# proxy-restart-cuts-logs

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A proxy that speaks HTTP/1.0 to the service, as nginx does with `proxy_http_version 1.0`, for long its
  default. Then either the service restarts, or, with no fault, the reader of a large log takes nothing for 10 s, as a pager
  does. The result: exit 0 and no message, with 1 of 2 lines while the run goes on, and about 120,000 of 500,000 lines for
  the slow reader.
- **Cause.** At 0.3.0: crates/service/src/client/logs.rs:31 takes the body's end for the log's. The service signals a break
  only by breaking the connection (crates/service/src/http/logs.rs), which such a proxy hides.
- **Fix.** On request, a whole answer ends in an empty line. Without it, the client connects again.
- **Test.** `checks/cases/proxy-restart-cuts-logs`.
- **Cost.** Not measured.
