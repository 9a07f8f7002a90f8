# shape-publishes-foreign-default-acl

Status: fixed
Part: 3
Summary: A default ACL that another program set on a folder of a staged tree was published with it.

- **Found by** a model, with `setfacl -d` on a folder of a shape while the run waited.
- **Cause.** The check of a shape's folders read only their access ACLs. A default ACL that the tree's place had from the start was passed on rightly.
- **Fix.** A tree goes file by file if its place, or any folder of its shape, has a default ACL.
- **Left.** A folder that root gives to another owner meanwhile is published with that owner.
- **Test.** `a_default_acl_that_another_program_sets_in_a_shape_is_not_published`.
