# after-link-false-clash

Status: open

- **Found by:** a model, testing the fixes of sinks.
- **How it shows:** `read("v1/config") | write("next/config", after: [switched])` fails with "both reads and writes", although
  `switched` turns `next` from `v1` to `v2`.
- **Cause:** A `write` bids for its path when it starts to stage, and follows links again only at its acknowledgement.
- **Tried:** Nothing, for lack of time. A sink with `after` would have to put off its bid, and isn't told that it has one.
