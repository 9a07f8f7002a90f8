# revivals-multiply

Status: fixed

Found by a model, with the simulator (seed 5007171).

**How it showed.** Where engines lost pages, a step three levels up was started 278 times, about four times as often at each
level.

**Cause.** The output of a repeatable step that had finished on another engine was never kept, however often a reader had it
made again.

**Fix.** From its second revival on, it is retained in the spool.

**Test.** `a_step_whose_output_is_lost_again_and_again_behind_it_is_revived_only_twice`, in
`crates/sim/tests/stories/remaking.rs`.

**Cost.** Spool that is given up first when room is short. Speed not measured.
