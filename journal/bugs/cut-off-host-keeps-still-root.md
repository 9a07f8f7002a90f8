# cut-off-host-keeps-still-root

Status: open
Class: C
Group: 10
Summary: With `--roots-on-hosts`, if one host alone loses the bucket, its runs hold still until a write fails or `--deadline` passes. Only then do they move to another host.

- **Found by** a model, by reading. It is a cost of [the rule](../rule-holding-still.md): such a root used to stop after a lease, and be started on another host.
- **Cause.** The host still reaches its replica, so nothing ends the root's term. A replica that is cut off does lose its runs.
- **A fix to try.** The host says over the tether that its root holds still, and a replica whose own looks are answered replaces that.
- **Test.** None yet.
