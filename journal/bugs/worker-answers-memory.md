# worker-answers-memory

Status: fixed

**Found by** a model, testing under stress.

**How it showed.** Workers' answers are held whole, twice, outside the budget, so a pool's engine with several slots passes
--memory.

**Cause.** Items, lines and results were held whole, outside the budget.

**Fix.** Past 64 KiB each goes to a file with no name. One at a time is loaded to be parsed, and its holder waits for
nothing but the disk. Turns for whole answers were rejected: a later item would hold the turn while its reader waits for an
earlier one.

**Test.** `attempts::workers::large_answers_that_come_together_fit_in_memory`, in `crates/cli/tests/runs`.

**Cost.** Large items and answers pass through the scratch disk. The one that was loaded took up to 32 MiB outside the
budget, [until none was](worker-answer-outside-budget.md). Speed not measured.
