# Tests that failed now and then

## `a_frozen_engine_that_is_drained_is_waited_out`

With 60 copies at once, at a load of 300, it failed 15 times in 56. Each time `offshoot drain` said "the run has no engine 1": the
frozen engine's lease of 5 s had run out before that command reached the root. No two attempts overlapped. So the race is in the
test's set-up, which now starts over if it was too late. Its lease and its assertions are unchanged.
