# relay-displaces-leases

Status: open

Found by a model, testing the connectors.

**How it showed.** In a 36 by 36 shuffle one level down, among hosts that only dial out and with 1,024 descriptors at the
root, 42 to 76 healthy engines lost their leases, and the run failed.

**Cause.** A full relay closed its oldest tunnels, which were those of the leases, and then refused their calls. A lease is
also withheld while the control pipe beside it is stuck.

**Tried.** Both of those pipes now get a tunnel at once, and keep it. `a_full_relay_still_carries_what_a_lease_depends_on`,
in `crates/link/tests/sockets/relaying.rs`, shows that. A tunnel that carries nothing ends its turn early. With only the
leases' own tunnels spared, 21 were still lost. With both, four runs lost 0 to 2 leases, but none succeeded: three reached
their limit of 100 s, and in two new engines failed to start, probably since thousands of refused callers shake hands with
the root again and again. One of the four had a form that also told callers to call only four times a second. It still timed
out, and wasn't kept. All were development builds on a machine with a load of 60 to 110.
