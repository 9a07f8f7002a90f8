# page-hosts-lack-names

Status: open
Part: 3
Summary: The page shows hosts by address, and not by name.

- **Found by** a model.
- **How it showed.** The page shows hosts by address, and not by name.
- **Cause.** `engine_started` has only the address.
