# growth-stories-rest-on-one-draw

Status: open
Class: D
Group: 25
Summary: Two simulator stories that bound the root's work for each reader behind a busy root pass with their one draw, and each fails with about half of ten others.

Found by a model, when one more timer in every simulated root changed the draws of `readers_that_wait_for_a_busy_root` and
`readers_that_doubt_a_busy_root`. Without that timer, draws 0 to 9 failed them 5 and 4 times, and with it 6 and 5 times.

Simulated roots now park only where real ones may, which has also given those stories their old draws. That mends nothing. It is not known
whether the work really grows with the readers, or the stories cut the two runs at different progress.
