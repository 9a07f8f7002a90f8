# first-grant-waits-at-full-relay

Status: fixed
Part: 3

- **Found by** a model, running the link's tests with threads stalled at random.
- **How it showed.** A parent's grant of a lease waited at a full relay, so `a_full_relay_still_carries_what_a_lease_depends_on`
  failed 2 times in 432. A real child dials again with each request, so there it was only a delay.
- **Cause.** A control pipe passes a full relay if an urgent pipe exists beside it. The parent had none until the child's dial
  of it had succeeded.
- **Fix.** Sending an urgent message makes that pipe.
- **Test.** `a_full_relay_carries_a_grant_before_there_is_an_urgent_connection`.
- **Cost.** None.
