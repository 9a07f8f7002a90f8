# item-durations-pass-memory

Status: fixed
Class: B
Group: 9

- **Found by** a model, on 0.5.0. 32 steps of 20,000 items took the root to 101 MiB at `--memory 64MiB`.
- **Cause.** It kept the length of up to 640,000 items, outside the budget.
- **Fix.** They are charged, and get an eighth of the memory for work. An earlier run's get half of that.
- **Cost.** A run notes the lengths of about 60,000 items at 256 MiB, and 11,000 at 64. It uses those of 150,000 and 28,000. Other items start in input order.
- **Test.** `lengths_keep_to_their_share_whatever_an_earlier_run_left`.
