# emit-two-readers-stall-series

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** Two programs read an `emit` file at once, and its series stopped for good, so a `live` or failed
  command never saved its later files.
- **Cause.** Opens and closes were counted, but the kernel merges equal reports that come in a row.
- **Fix.** When the next file of a series seems open, a write lease asks the disk, four times a second and after each
  change. If nobody has it open, and no change to it comes meanwhile, it is closed.
- **Test.** `attempts::emitted::closes_that_the_system_reports_as_one_do_not_hold_up_a_series`, in
  `crates/cli/tests/runs`.
- **Cost.** An open and a lease for each look. It needs a scratch disk with leases, as local ones have. Speed not
  measured.
