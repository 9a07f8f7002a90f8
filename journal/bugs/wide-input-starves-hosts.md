# wide-input-starves-hosts

Status: fixed

Found by a model, with 5,000 engines on ten hosts of 4 cores.

**How it shows.** `bench/scale/one_run.py engines --count 5000 --size 8000000` leaves the hosts with hardly any idle time. Each gets over
13,000 connections and sends only a few MB a second, and sound engines lose their leases. With 1 MiB none does.

**Cause and fix.** Slow engines made readers change suppliers and senders shrink their writes. Many readers made chunks small, and
waiting took many messages. See [what starved the hosts](../thousands-of-engines.md#what-starved-the-hosts).

**Test.** `uneven_readers_in_a_long_line_keep_their_suppliers`, `only_the_followers_of_those_that_leave_a_long_line_move`,
`an_input_is_not_cut_finer_for_having_more_readers` and `late_answers_shrink_the_window_only_if_the_path_is_to_blame`.
