# deleted-pull-request-stays-open

Status: fixed
Class: A
Group: 5

- **Found by** a model with a real Gitea, in the first form of [the rule for pipelines](../rule-pipelines.md). 0.5.0 didn't have it.
- **How it showed.** A failed pull request was deleted. Another at its commit passed, but the commit stayed red for good.
- **Cause.** A poll looked only at the refs that were listed, and a deleted pull request has none.
- **Fix.** It also looks at each pull request whose head is open.
- **Test.** The end of `a_commit_shows_the_worst_of_its_open_pull_requests_as_they_are_now`.
