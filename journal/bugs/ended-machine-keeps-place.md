# ended-machine-keeps-place

Status: fixed

- **Found by** a model, testing the fix of `short-listing-overlaps-attempts`. No release had it.
- **How it showed.** With `--backend command`, a released machine that had ended kept its place for its run's whole `--grace`.
  Another run waited for that place, and failed at its deadline.
- **Cause.** That fix made a listing ignore missing machines that had been released.
- **Fix.** Such a machine is stopped at once, as it was before.
- **Test.** `checks/cases/ended-machine-keeps-place`.
- **Cost.** A released machine that a listing wrongly leaves out loses the rest of its grace.
