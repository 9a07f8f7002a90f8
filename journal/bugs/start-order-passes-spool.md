# start-order-passes-spool

Status: fixed

- **Found by** a model, in [a promise check](../promise-check-0c6d75c1.md). The manual says that a wrong length costs only time.
- **How it showed.** 160 items on a pool of 6, each with up to two random earlier dependencies and a file and an output of up to 300 KB. A few took a second, and a quarter were retried once.
  A command on another engine read the joined output. These runs had no faults, and `--memory 64MiB`:

  | Lengths | `--spool` | Result |
  |---|---|---|
  | `--no-cache` | 3, 4 and 5 MiB once each, and 6 MiB three times | All succeeded |
  | Those that a first run and a failed second had left | 6 MiB, three times | `all[87]: one reader of this connection fell behind another by more than the spool holds` |
  | The same | 8 and 12 MiB | Succeeded |
  | Learnt afresh | 6 MiB, twice | Succeeded |

- **Cause.** `take_next` goes back to input order once the spool is half full. The items that ran early still hold that half, until the join or their
  last dependant reaches them, so the rest have less than a first run had.
- **Fix.** Just before any stream would overflow, the results of the items that started early are dropped, as lost pages are, and that `each` keeps to input order
  from then on. A smaller share for early results would only have made it rarer.
- **Test.** `results_that_came_early_do_not_overflow_a_spool_that_input_order_fits_in`. On real processes, with results of 16 and 10 MiB and `--spool 160MiB`, its
  program's second run ended as `over_limit` before the fix, and took 15 s after it. The first run takes 12 s.
- **Cost.** Those items run twice, in a run that would have failed.
