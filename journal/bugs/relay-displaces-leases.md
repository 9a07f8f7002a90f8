# relay-displaces-leases

Status: fixed

Found by a model, testing the connectors.

**How it showed.** In a 36 by 36 shuffle one level down, among hosts that only dial out and with 1,024 descriptors at the
root, 42 to 76 healthy engines lost their leases, and the run failed.

**Cause.** A full relay closed its oldest tunnels, which were those of the leases, and then refused their calls. Sparing
those left 0 to 2 lost, but no run ended, for three more reasons:

- Both ends of a displaced control pipe dialled again with nothing to say, to see whether the other was there. So the demand
  never fell.
- Thousands of refused callers shook hands with the root again and again.
- Bulk data is clocked by pings on the control pipe, and the two pipes of a pair seldom had a tunnel at the same time.

**Fix.** The pipes that a lease depends on get a tunnel at once, and keep it. A relayed pipe that breaks is dialled again only
when it has something to send. A caller that finds the relay full waits there in order, one for each engine, and that time
doesn't count towards being cut off. The pipes of a pair of engines have their turn together.

**Test.** `a_full_relay_still_carries_what_a_lease_depends_on` and `a_shuffle_through_a_full_relay_takes_few_calls_for_each_pair`,
in `crates/link/tests/sockets/relaying.rs`.

**Cost.** The greetings at a relay have changed. Turns begin when three quarters of the room for data is taken. In one run of a
development build on a loaded machine, the shuffle took 43 s with 1,024 descriptors and 22 s with 16,384.
