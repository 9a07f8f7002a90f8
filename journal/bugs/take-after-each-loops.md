# take-after-each-loops

Status: fixed

Found by a model, testing connectors.

**How it showed.** With no fault, `each(... on engine()) | take(1)` over files never ends: it starts the items again for
ever, on ever new engines.

**Cause.** A stopped hand-off lost its engine at once, with the chunks that it had lent.

**Fix.** One without commands stays as a holder until its loans are back.

**Test.** `a_stopped_item_keeps_its_engine_while_its_chunks_are_wanted`, in `crates/cli/tests/runs/faults/holders.rs`.

**Cost.** A round trip before such an engine is let go.
