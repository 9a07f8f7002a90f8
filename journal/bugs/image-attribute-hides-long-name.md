# image-attribute-hides-long-name

Status: fixed
Part: 1

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** A layer replaces a file whose path has over 100 bytes, and which has an extended attribute that ends in a
  line end. The new file is unpacked under a cut name, so the command reads the lower layer's old one, with exit 0.
- **Promise.** docs/images.md: a command runs in "an unchanged OCI image", and extended attributes are only left out.
- **Cause.** `unpack` (crates/images/src/layer.rs) leaves pax records to the `tar` library, which cuts them at line ends and
  stops at an empty line. Go's writer sorts `SCHILY.xattr.*` before `path`, `linkpath`, `size` and `uid`. `untar` has its own
  `take_attribute` for this reason. crates/service/src/archive.rs uses the library too. 0.3.0 has it too.
- **Fix.** Layers are read through `OneLineAttributes` (crates/filetree/src/pax.rs). It leaves out attributes that hold a line
  end, and turns names that hold one into GNU long names.
- **Test.** `an_attribute_with_a_line_end_hides_no_name` (crates/images/src/layer.rs) and `line_ends_hide_no_name_size_or_owner`
  (crates/filetree/src/pax.rs).
- **Cost.** None. A layer that an earlier release has unpacked stays as it is until it leaves the store.
