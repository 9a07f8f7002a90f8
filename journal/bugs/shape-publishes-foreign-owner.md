# shape-publishes-foreign-owner

Status: open
Class: C
Group: 22
Summary: A staged folder that root gives away is published with that owner.

- **Found by** a model, on 0.5.0.
- **More** is in [shape-publishes-foreign-default-acl](shape-publishes-foreign-default-acl.md).
- **Test.** None yet.
