# failed-chain-reddens-earlier-jobs

Status: fixed
Class: A
Group: 2

- **Found by** a model, trying pipelines against Gitea.
- **How it showed.** The last of four `let`s in a chain on one pool failed, and the first three got the status `error`. So did they if a job outside the chain failed.
- **Cause.** The chain is one step of the outermost plan, and a job was judged by those.
- **Fix.** Each link's last checkpoint goes to the root at once. When the program fails, a job is judged by its own steps in the chain.
- **Cost.** One message and one unsynced record for each link of a chain in `main`. Nothing waits for them.
- **Test.** `the_jobs_of_a_chain_are_judged_by_their_own_steps`, and the story after it, in crates/sim/tests/stories/standing.rs.
