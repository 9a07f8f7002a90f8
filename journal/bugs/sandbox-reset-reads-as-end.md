# sandbox-reset-reads-as-end

Status: fixed

- **Found by** a model.
- **How it showed.** With --isolate, a server resets a connection in the middle of a download that has no stated length. The
  sandbox's network turns the reset into a clean end, so `curl -f` exits with 0, and the cut file is saved. Without --isolate
  the run fails.
- **Likely cause.** the sandbox's connections are ended and made anew by slirp4netns
  (crates/os/src/supervise/unix/sandbox.rs, `become_network`), which passes this reset on as a FIN.
- **Tried.** Tracing it, with libslirp 4.7.0. It meets `ECONNRESET` in an empty `send`, and then reads on as if the connection
  were sound. That call clears the socket's error, so a look from outside comes too late.
- **Fix.** The network of [the rule for how a command ends](../rule-command-ends.md#the-network).
- **Test.** `checks/cases/sandbox-reset-reads-as-end`.
