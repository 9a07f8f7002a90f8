# damaged-spool-kills-live

Status: open

Found by a model, testing the data path.

**How it showed.** Damage to the spool of a `live` command's engine fails the run, with a message about a lost engine.

**Cause.** Not traced. The spool probably holds the only copy of output that the state folder has yet to take.

**Tried.** Nothing, for lack of time.

**Test.** None yet.
