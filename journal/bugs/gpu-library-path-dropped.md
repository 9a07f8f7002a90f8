# gpu-library-path-dropped

Status: fixed

- **Found by** a model, with a stand-in for the driver. It was not tried on a GPU.
- **How it showed.** A program that finds its GPU's driver through `LD_LIBRARY_PATH` fell back to the processor, with exit 0.
- **Cause.** That variable wasn't among those that a command inherits, and an operator couldn't add to them.
- **Fix.** It is inherited. `host --pass-env`, or `OFFSHOOT_PASS_ENV` in an image, names more.
- **Test.** `commands_inherit_the_library_path_and_what_their_host_names`, in `crates/cli/tests/orchestrator.rs`.
- **Cost.** None.
