# root-without-lease-spends-attempts

Status: fixed
Class: B
Group: 10

- **Found by** a model's test, which needed `--attempts 1000`: about 40 engines were lost each second.
- **Cause.** A root went on ordering engines that it could grant no lease.
- **Fix.** An unsure root puts off wants and orders, and charges no loss until two leases after it is sure again. See [the rule](../rule-holding-still.md).
- **Tests.** `nothing_runs_or_is_ordered_while_it_is_unsure_and_no_attempt_is_charged`, and `a_save_that_ends_while_questions_go_unanswered_renews_no_lease` with the default attempts.
