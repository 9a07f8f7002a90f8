# slow-store-keeps-fleet-down

Status: fixed
Class: B
Group: 10

- **Found by** [a trial with 10,000 open runs](../ten-thousand-open.md#the-first-trial-collapsed). With 30 runs and a tenth of their rate, 25 to 29 roots were replaced, and 1 to 5 runs failed.
- **Cause.** Lateness made requests: roots stood in for a late lookout, three times each, then stopped, and their successors cost 40 more.
- **Fix.** Roots wait for a lookout that gives signs of life, and hold still where they stopped. See [the rule](../rule-holding-still.md).
- **Left.** [late-store-spurs-starts](late-store-spurs-starts.md). The trial with 10,000 runs wasn't repeated.
- **Test.** `a_tenth_of_the_rate_causes_no_request_and_all_go_on_soon_after_it`, in `custody`. On real processes, no root was replaced and no run failed.
