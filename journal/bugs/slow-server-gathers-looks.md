# slow-server-gathers-looks

Status: fixed

- **Found by** the gate: `the_answers_that_a_wide_try_keeps_open_fit_in_its_memory` once took 79 MiB of 64.
- **How it showed.** Load alone didn't show it in 144 runs. With the server paused for 11 s, 3 runs of 16 took 121 MiB or more.
- **Cause.** Nothing bounded the looks under way, so a slow server gathered a connection from each of 200 items. A download also took its look's
  answer as it started, and held it uncounted while it waited for memory. Which of the two gave the highest peaks wasn't measured.
- **Fix.** Looks take turns: 17 at 64 MiB, and 65 by default. A turn waits only for other requests, never for a read. An answer stays among the
  kept ones, which are bounded, until its read has memory. With the server paused, 64 runs then took at most 57 MiB.
- **Test.** `a_slow_server_gathers_few_connections_from_a_wide_try`, which failed before.
