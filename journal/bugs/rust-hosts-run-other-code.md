# rust-hosts-run-other-code

Status: fixed

Found by a model, testing treatments in Rust.

**How it showed.** A host with another build of a team's treatments was accepted, and the run gave that build's results
with exit 0.

**Cause.** Engines compared only Offshoot's own version.

**Fix.** A binary that has treatments of its own adds its BLAKE3 to the version that engines compare, or else what it
gives to `Registry::set_version`. `resume` doesn't compare it, so that a mended treatment can carry a run on.

**Test.** `an_engine_of_another_build_is_refused`, in `examples/spikes/tests/engines.rs`.

**Cost.** Each such engine hashes its binary as it starts. Builds for several systems must now name a version. Speed not
measured.
