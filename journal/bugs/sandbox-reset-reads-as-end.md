# sandbox-reset-reads-as-end

Status: open
Part: 1
Summary: With --isolate, a server resets a connection in the middle of a download that has no stated length. The sandbox's network turns the reset into a clean end, so `curl -f` exits with 0, and the cut file is saved. Without --isolate the run fails.

- **Found by** a model.
- **How it showed.** With --isolate, a server resets a connection in the middle of a download that has no stated length. The
  sandbox's network turns the reset into a clean end, so `curl -f` exits with 0, and the cut file is saved. Without --isolate
  the run fails.
- **Likely cause.** the sandbox's connections are ended and made anew by slirp4netns
  (crates/os/src/supervise/unix/sandbox.rs, `become_network`), which passes this reset on as a FIN.
- **Tried.** Tracing it, with libslirp 4.7.0. It meets `ECONNRESET` in an empty `send`, and then reads on as if the connection
  were sound. That call clears the socket's error, so a look from outside comes too late.
- **A fix to try.** carry connections with something that keeps resets, such as a veth pair with NAT and filter rules (which
  would also let the namespace be kept for sandbox-drops-sent-bytes), or a carrier that is shown to pass this case.
- **Test.** `checks/open-bugs/tests/sandbox-reset-reads-as-end`, which is expected to fail.
