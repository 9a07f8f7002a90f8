# root-dialled-then-firewall-hangs

Status: fixed

Found by a model, testing the data path.

**How it showed.** After the root had redialled an engine, a firewall on that engine's host made its data wait for ever.

**Cause.** Bulk pipes were dialled only by the side that had dialled the control pipe.

**Fix.** If that way fails, the other side dials.

**Test.** `an_engine_that_was_dialled_and_can_no_longer_be_dials_for_itself`, in `crates/link/tests/sockets/paths.rs`.

**Cost.** None.
