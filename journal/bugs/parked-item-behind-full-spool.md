# parked-item-behind-full-spool

Status: fixed

- **Found by** a model, with a written program in the simulator, and then on real processes. 0.2.0 has it too.
- **How it showed.** The program below hung with `--spool 64MiB --memory 64MiB`, and finished with the default spool.
- **Cause.** The first item gives its place up while its input is unsettled. Later items take every place, and stop when their
  output fills half of the spool. Only the first could empty it, and it needs a place.
- **Fix.** The review of stalls now knows this wait. The output of the first item that has a place counts as starving the parked
  one, so it gets the whole spool. If it overflows that too, the items start again from that one, and the parked one takes the
  place. Neither happens while a slow reader holds the `each` back, since that reader will make room.
- **Cost.** At a full spool, commands of later items are stopped and run again, even if one of them would have freed a place in the
  end. A body with a `once` command doesn't start again: its stream overflows like any other, which may end the run as `over_limit`.
- **Considered.** An extra place breaks `width`. Keeping a place for the parked item undoes parking at `width: 1`. Only dropping the
  output, as for other stalls, would end the run whenever its command isn't `repeatable`. Waiting until every item with a place has a
  full output would miss one that waits for a pool's slot, which the blocked item has.
  [Giving places back in order](parked-item-never-gets-its-place.md) doesn't help, since these items never gave theirs up.
- **Tests.** `items_that_outgrow_the_spool_give_way_to_a_parked_one`, in `crates/sim/tests/stories/room.rs` and
  `crates/cli/tests/runs/limits/spool.rs`, and `an_item_that_holds_up_a_parked_one_gets_the_whole_spool` in the former.

```
treatment main() {
    sh("seq 0 2; sleep 3") | lines() | each(n => {
        let size = n | bytes() | write("o{n}")
        concat(exec(["head", "-c", "{n}00000000", "/dev/zero"]).stdout, exec(["true"], after: [size]).stdout)
    }, width: 2) | sha256() | bytes() | write("sum")
}
```
