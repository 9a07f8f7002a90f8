# moved-item-gets-new-step-id

Status: open
Class: A
Group: 4
Summary: If a command that lists an `each`'s items runs again and gives them in another order, an item that has moved gets a new `OFFSHOOT_STEP_ID`, so its target acts twice. So does one whose value has a part that varies, such as a time or a signed URL. Sort the list, and leave such parts out.

- **Found by** a model.
- **How it showed.** As what remains after the fix of [two-items-share-step-id](two-items-share-step-id.md).
  An item that stays in its place and has a varying part kept its id in 0.5.0.
- **Cause.** The id has the item's number, so that two equal items have two ids.
- **A fix to try.** Put the count of earlier equal items in the number's place. That needs a table of all values so far, which a
  resumed `each` doesn't have. `namesakes.rs` counts labels so, but may count too low, and here that would skip an effect.
- **Test.** `checks/open-bugs/tests/moved-item-gets-new-step-id`, which is expected to fail.
