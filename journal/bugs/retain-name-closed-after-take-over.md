# retain-name-closed-after-take-over

Status: fixed
Class: B
Group: 16

- **Found by** a model, on 0.5.0.
- **How it showed.** After a root's kill, a `retain` whose names come again fails for good: 3 of 12.
- **Fix.** A new root doubted every removal of its inherited commit, for good. It now doubts only one that may be on its way, and `resume --again OBJECT` ends that doubt: [the rule](../rule-objects.md).
- **Cost.** With the state in a bucket, one more look at the record for each group of removals. A root that dies between showing a group and removing for it still needs the word.
- **Test.** `a_name_is_closed_only_while_its_removal_may_be_on_its_way_and_until_the_user_opens_it` (crates/storage/tests/remote/rolling.rs).
