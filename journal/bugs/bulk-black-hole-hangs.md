# bulk-black-hole-hangs

Status: fixed

Found by a model, testing the data path.

**How it showed.** A path that dropped only large packets was dialled again for ever, and the run hung.

**Cause.** The relay was tried only if a dial failed.

**Fix.** After two connections in a row have fallen silent with nothing acknowledged, an engine goes through the relay,
and declines that peer's direct connections, for 16 leases. With the root itself there is no other way, and
[cut-from-root-hangs](cut-from-root-hangs.md) applies.

**Test.** `a_path_that_passes_only_handshakes_gives_way_to_the_relay`, in `crates/link/tests/sockets/paths.rs`.

**Cost.** A link that twice stalls completely is relayed for a while.
