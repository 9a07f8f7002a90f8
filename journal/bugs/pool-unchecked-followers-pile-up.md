# pool-unchecked-followers-pile-up

Status: fixed

Found by a model, trying to break the first fix of [pool-live-starves-items](pool-live-starves-items.md). That file has its cause, fix and test.
