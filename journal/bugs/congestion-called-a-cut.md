# congestion-called-a-cut

Status: fixed

- **Found by** a model that ran the tests again and again on a busy machine. The fixes of
  [bulk-black-hole-hangs](bulk-black-hole-hangs.md) and [cut-from-root-hangs](cut-from-root-hangs.md) caused it.
- **How it showed.** `a_full_slow_link_and_busy_cores_lose_no_engine` failed now and then. With eight levels on a link that drops
  about 6% of packets, and `--lease 2s`, 7 of 15 runs lost healthy engines, against 0 of 39 with `7c2986b`.
- **Cause.** Two stalls made a pipe shun the direct way. A relayed dial has more round trips, and failed for many seconds. After
  three leases the engine took itself for cut off, and let its lease run out.
- **Fix.** A failed dial ends the shunning. A pipe is stuck only after 30 s at least. Asks and grants also go by the control
  connection, where a lost packet is repaired sooner.
- **Wrong guess.** The last of those came first, and alone it did little: 4 of 24 runs still lost engines, against 6 of 24. With
  the first as well it was 1 of 48, and with all three 0 of 64.
- **Test.** `a_path_that_has_stalled_is_tried_again_if_the_relay_fails`, in `crates/link/tests/sockets/paths.rs`, and the test above.
- **Cost.** With a short lease, a cut from the root takes longer to notice. Lease messages are doubled. Speed not measured.
