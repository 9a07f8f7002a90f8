# outage-hides-failure

Status: fixed
Class: A
Group: 2

- **Found by** a model, trying its own fix. 0.5.0 has it too.
- **How it showed.** The tests failed while the state's store was away. The root stopped, and the next ran them again and deployed, with or without a service.
- **Cause.** A failure is told once its folders are saved for `offshoot shell`, and that waited for a key from the store. And a root that was out of touch left no ending.
- **Fix.** The folders are encrypted with the root's own key, and a thread saves that under the store's. The root leaves its failure in the local folder: [the rule](../rule-failed-stays-failed.md).
- **Test.** The case of this name.
