# old-layer-keeps-cut-name

Status: fixed

- **Found by** an independent tester of the fixes to uploads, downloads and layers.
- **How it showed.** 0.3.0 has unpacked a file of a layer under a cut name, since its attribute holds a line end. After an
  upgrade, commands still read the old file of the lower layer, with exit 0.
- **Promise.** docs/images.md: a command runs in "an unchanged OCI image".
- **Likely cause.** `is_ambiguous` (crates/images/src/layer.rs) distrusts a layer of 0.3.0 only for its whiteouts. See
  image-attribute-hides-long-name.
- **Fix.** [The rule for older releases](../rule-older-releases.md): layers lie in a folder that is named for their format.
- **Test.** `checks/cases/old-layer-keeps-cut-name`.
