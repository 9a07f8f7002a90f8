# silent-attempts-share-number

Status: open
Class: C
Group: 12
Summary: Two roots' attempts that printed nothing have one number in the events.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
- **Cause,** by reading. An earlier root's events can reach the bucket after the next has fetched them. It takes the log over before it numbers anything, but not the events.
- **A fix to try.** Send `root_started` before any command starts, and recall the events that this passes over.
