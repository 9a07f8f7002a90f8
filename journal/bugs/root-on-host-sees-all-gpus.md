# root-on-host-sees-all-gpus

Status: fixed

- **Found by:** a model.
- **How it showed:** A host with `--gpu-devices` hides its GPUs from engines that asked for none, but not from the roots that it
  runs. A command with no `on` sees the devices that other runs hold.
- **Cause:** Only engines were given `CUDA_VISIBLE_DEVICES`.
- **Fix:** Such a host starts its roots with it empty.
- **Test:** `a_root_sees_none_of_the_gpus_that_its_host_hands_out` (crates/cli/tests/service/roots_on_hosts.rs).
- **Cost:** None.
