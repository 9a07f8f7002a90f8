# after-link-false-clash

Status: fixed

- **Found by:** a model, testing the fixes of sinks.
- **How it showed:** `read("v1/config") | write("next/config", after: [switched])` failed with "both reads and writes", although
  `switched` turns `next` from `v1` to `v2`.
- **Cause:** A sink bid for its path when it started to stage, and followed links again only at its acknowledgement.
- **Fix:** The compiler tells `write` that it has `after:`, as it did `append`. Such a sink makes no bid if its path goes
  through a link, and claims it at the acknowledgement like any other.
- **Test:** The first two in crates/cli/tests/runs/saving/switching.rs.
- **Cost:** A true clash of such a sink is found later. Speed not measured.
