# worker-kept-link-dangles

Status: fixed

- **Found by** a model.
- **How it showed.** A link that a worker leaves in its item's folder, by an absolute path into that folder, isn't made relative.
  It is saved dangling, with another target in each run.
- **Cause.** Links were compared with the folder's path after it had been taken back.
- **Fix.** They are compared with the path at which it was lent.
- **Test.** `a_workers_link_into_its_items_folder_becomes_relative`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
