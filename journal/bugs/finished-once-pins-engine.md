# finished-once-pins-engine

Status: fixed

Found by a model, testing record.

**How it showed.** Engines whose `once` command has long finished are never given back, so items that each need a child
take every place, and the run ends as no_engine.

**Cause.** Nothing unpinned an engine.

**Fix.** Pins are counted, and a `once` command's goes when its outputs are stored. A `live` command's stays.

**Test.** `an_engine_whose_once_command_is_stored_can_be_given_back`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** None known; speed not measured.
