# s3-taken-object-made-twice

Status: fixed
Class: A
Group: 16

- **Found by:** a model, from a gap that the fix of [s3-taken-object-revokes-commit](s3-taken-object-revokes-commit.md) left.
- **How it shows:** If a root dies before it has noted that the store completed an object, and a reader takes that away,
  `resume` writes it a second time, with the same bytes.
- **Cause:** The store then has neither the upload nor the object, exactly as when it has dropped the upload.
- **Fix.** No request tells a dropped upload from a taken object, so `resume` stops and asks for `--again`: [the rule](../rule-objects.md).
- **Cost.** A dropped upload whose root died at its completion needs that word too, even if its step would give the same bytes.
- **Test.** `an_object_that_may_have_been_taken_is_not_made_again_unasked_and_may_yet_turn_up` (crates/cli/tests/runs/transfers/taken_objects.rs).
