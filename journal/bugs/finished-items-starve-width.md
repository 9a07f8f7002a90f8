# finished-items-starve-width

Status: fixed
Class: B
Group: 9

- **Found by** a model. With a thousand finished items unread, `width: 4` fell to 1 for good, at the default memory.
- **Cause.** Up to 1,024 joined items kept their frames until their output was fetched, whatever their size. New items then had no memory.
- **Fix.** Joined items rest whenever frames are short.
- **Cost.** An item that rests is made again whole, with any `each` inside it.
- **Test.** The story `finished_items_never_keep_a_new_one_from_starting`. It took 5.1 s first, where it allows 2.25.
