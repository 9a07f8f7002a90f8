# power-loss-skips-webhook-events

Status: open
Class: A
Group: 12
Summary: After a power loss, a run's file of events is shorter than the offset that its webhook had reached. If the webhook's receiver then refuses a request or is still starting, the new root's start and its commands are never sent.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Loss: the webhook never gets the new root's start, nor its commands so far
- **Takes:** An ordinary fault: a power loss, after which the receiver refuses one request or is still starting
- **Promise:** service.md: "A run's starts and commands come in order, and are tried until it expires"
- **Showed:** Every time, in 3 or more tries
- **Cause:** The events aren't synced, but the offset is. After each failure `service/src/queue/webhook.rs:175` reopens at the old offset, which `queue/watches.rs:239` turns into the file's present end. By reading, an `event.id` can also be used for two events
- **Fix to try:** Save the lower offset as soon as the file is found short, and put the root's number in the id
- **Test.** `checks/open-bugs/tests/power-loss-skips-webhook-events`.
