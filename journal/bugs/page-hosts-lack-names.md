# page-hosts-lack-names

Status: fixed

- **Found by** a model.
- **How it showed.** The page showed hosts by address, and not by name.
- **Cause.** `engine_started` had only the address.
- **Fix.** A host puts its name in each ticket, and the engine tells it to the root. `/v1/hosts` has the rest.
- **Test.** `hosts_and_waits_are_named_in_a_real_browser`.
