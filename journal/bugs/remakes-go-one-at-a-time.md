# remakes-go-one-at-a-time

Status: fixed
Class: C
Group: 8

- **Found by** a model, as what [early-readers-starve-their-makers](early-readers-starve-their-makers.md) left. With little memory, lost items were made singly beside free slots.
- **Cause.** That of [finished-items-starve-width](finished-items-starve-width.md): finished items had the memory. And items that were queued in a pool counted against the width.
- **Fix.** Both are mended. The readers that keep their slots in a named pool are now part of [loss-reruns-bystanders](loss-reruns-bystanders.md).
- **Test.** The story `lost_items_are_made_side_by_side_with_little_memory`. It took 6.1 s first, where it allows 2.25.
