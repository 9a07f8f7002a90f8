# emit-link-stalls-series

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** A name that `ln` or `ln -s` made stopped its `emit` series for good, so a `live` or failed command
  never saved its later files.
- **Cause.** A new name was held to be open until its first close, and a link is never opened.
- **Fix.** The look of [emit-two-readers-stall-series](emit-two-readers-stall-series.md) also passes a name that was
  never opened and has no writer. An empty file must be a second old, since it may be on its way to being opened.
- **Test.** `attempts::emitted::a_link_does_not_hold_up_its_series`, in `crates/cli/tests/runs`.
- **Cost.** Speed not measured.
