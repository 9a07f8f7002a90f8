# image-changes-kernel-settings

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A command in an image changes its machine's kernel settings through /proc/sys. Here the machine is a UTS
  namespace of this script's own.
- **Cause.** A container had the machine's `/proc` writable, and most settings there ask only for user 0.
- **Fix.** `/proc/sys`, `/proc/sysrq-trigger`, `/proc/irq`, `/proc/bus` and `/proc/fs` are read-only in a container.
- **Test.** `checks/cases/image-changes-kernel-settings`, which fails with 0.3.0.
- **Cost.** Five more mounts for each container. Not timed.
