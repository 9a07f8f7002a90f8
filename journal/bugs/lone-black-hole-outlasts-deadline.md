# lone-black-hole-outlasts-deadline

Status: open
Class: B
Group: 19
Summary: If every suitable host's path drops large packets, each engine arrives, gets no data and is replaced. The run ends by `--attempts`, long after its `--deadline`.

- **Found by** a model, by reading, as what is left of [black-hole-host-chosen-again](black-hole-host-chosen-again.md).
- **Cause.** An engine counts as arrived once it greets the root. Each loss takes over 30 s, and costs a tenth of an attempt.
- **A fix to try.** Only the driver knows that a link is stuck (`is_cut_off_from`). It should tell the core, so that the replacement
  inherits the wait. A lack of progress won't do, since an engine may idle for a long time with no fault.
- **Test.** None yet.
