# power-loss-skips-webhook-events

Status: fixed
Class: A
Group: 12

- **Found by** a model. After a power loss, a webhook never got the new root's start, nor its commands.
- **Cause.** The offset that it had reached was synced, and the events before it weren't. To save a lower offset afterwards, as was first proposed, fails once the file has grown past the old one.
- **Fix.** The service syncs a file of events before it acts on what it has read, so no offset or `event.id` is ever taken back. That also covers the offsets of usage. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/power-loss-skips-webhook-events`.
