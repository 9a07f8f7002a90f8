# killed-launch-leaves-folder

Status: fixed

- **Found by** CI: `local_engines_are_kept_warm` failed now and then.
- **How it showed.** An orchestrator or a host's agent is killed while it starts an engine. Its successor leaves that engine's
  folder. With the kill aimed at a launch, that test failed 6 times in 40.
- **Cause.** Only a record told that a folder's supervisor had died, and it was made after the engine's process. The one sweep
  took a young folder without it for a launch under way.
- **Fix.** The record is made and locked with the folder, and filled in later. A sweep waits for an unrecorded engine, which has
  no ticket, to end. A kill between the few calls that make the folder still leaves it, empty, to the older rule.
- **Test.** `sweeps_the_folder_of_an_engine_whose_supervisor_died_while_starting_it`
  (crates/orchestrator/src/backend/folder.rs).
- **Cost.** None: the same calls, in another order.
