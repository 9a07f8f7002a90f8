# stalls-under-loss

Status: fixed

- **Found by** a model, on machines with a lossy network. See "Steady random loss" in [overload](../overload.md).
- **How it showed.** Between network namespaces, with 1% loss, 20 ms each way, four levels, `--relay` and `--lease 2s`, the output
  paused for 7 and 13 s in two runs. With the default lease it paused for 1.7 s at most.
- **Cause.** A sender forgot its window after a quarter lease with nothing to send. One lost packet held every hop up for that long,
  and each then started from 16 KiB, one after another.
- **Fix.** An idle sender keeps its window for 2.5 s at least, as with the default lease. In nine runs the longest pause was 0.7 to 2.1 s.
- **Wrong guess.** Forgiving light loss and a lone late answer still left pauses of 3 to 8 s in most runs, so it was undone.
- **Test.** `a_short_wait_for_another_hop_costs_no_window_on_a_short_lease`, in `crates/link/src/protocol/throttle.rs`.
- **Cost.** With a lease under 10 s, a sender acts on older knowledge of its link. It wasn't measured again on separate machines.
