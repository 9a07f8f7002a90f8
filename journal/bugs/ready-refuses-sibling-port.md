# ready-refuses-sibling-port

Status: fixed

- **Found by** a model, testing `services`.
- **How it showed.** A service that listens nowhere, such as the worker of a queue, is never ready if its `ready` asks the
  command's other service by its port. The step fails after its timeout. This worked in 0.3.0.
- **Cause.** Any earlier listener on a port that `ready` names was taken for a rival.
- **Fix.** The sockets of the command's own earlier services are left out.
- **Test.** `a_ready_may_ask_another_service_of_its_command`, in `crates/commands`.
- **Cost.** None.
