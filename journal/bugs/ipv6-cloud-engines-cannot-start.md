# ipv6-cloud-engines-cannot-start

Status: fixed

- **Found by** a model, with a root that listened on an IPv6 address.
- **How it showed.** Every engine of the `command` and `kubernetes` back ends ended with "Address family not supported".
- **Cause.** Their tickets say `0.0.0.0`, and the engine looked for its route to the root with a socket of that family.
- **Fix.** An unspecified address takes the family of the root's. The shipped Deployment listens on both families, and the
  address that warm engines are given is never an IPv4 one in IPv6's form.
- **Test.** `checks/cases/ipv6-cloud-engines-cannot-start`.
- **Cost.** None.
