# root-without-lease-spends-attempts

Status: open
Class: B
Group: 10
Summary: If a root's looks for a fence go unanswered for a lease while its saves succeed, it goes on asking for engines that it can grant no lease. Each is lost at once, as an attempt.

- **Found by** `a_save_that_ends_while_questions_go_unanswered_renews_no_lease`, which needs `--attempts 1000`: about 40 engines are lost each second.
- **A fix to try.** Ask for no engine while `Leases::grantable` is zero.
