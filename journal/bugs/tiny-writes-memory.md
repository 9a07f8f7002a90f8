# tiny-writes-memory

Status: fixed

Found by a model, testing the data path.

**How it showed.** Commands that printed a byte at a time took their engine to 193 MiB while their reader was frozen.

**Cause.** Each read became a batch of some 270 bytes, and credit counts only payload.

**Fix.** A channel has at most 256 unconfirmed batches, and asks for confirmation with every 64th. What comes meanwhile
is gathered.

**Test.** `tiny_writes_for_a_frozen_reader_are_gathered`, in `crates/cli/tests/runs/transfers/memory.rs`.

**Cost.** A credit message for each 64 small batches. Speed not measured.
