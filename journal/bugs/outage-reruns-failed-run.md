# outage-reruns-failed-run

Status: fixed
Class: A
Group: 2

- **Found by** a model, on bf8c07d9.
- **How it showed.** With no service, the store was away for a lease during `finally`. The root resumed itself, ran the failed tests again and deployed.
- **Cause.** A root that returned became a plain `resume`, which also forgot the failures of `keep_going`.
- **Fix.** It keeps its request. If the store couldn't take the failure, the next root is told through the local folder: [the rule](../rule-failed-stays-failed.md).
- **Test.** The case of this name.
