//! Engines, hosts and runs know one another only by their version.

use crate::support::Folder;

#[test]
fn the_version_is_not_that_of_the_releases_with_other_protocols() {
    let said = Folder::new().ask("--version");
    assert!(said.starts_with("offshoot ") && !said.contains("0.1.0"), "{said}");
}
