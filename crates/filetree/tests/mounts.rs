//! Trees with something mounted in them.
#![cfg(target_os = "linux")]

use offshoot_filetree::remove_tree;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

fn shell(folder: &Path, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(folder).status().unwrap().success(), "{script}");
}

#[test]
#[ignore = "needs root"]
fn removing_a_tree_leaves_what_is_mounted_in_it_and_nothing_else() {
    for root in ["work", "work/a/mount"] {
        let folder = tempfile::tempdir().unwrap();
        let at = |path: &str| folder.path().join(path);
        shell(folder.path(), "mkdir -p -m 755 user user/pool work/a/mount work/a/z work/z; touch user/pool/app");
        shell(folder.path(), "touch work/key work/a/key work/a/z/key work/z/key; mount --bind user work/a/mount");
        let removed = remove_tree(&at(root));
        shell(folder.path(), "umount work/a/mount");
        assert!(at("user/pool/app").exists());
        assert_eq!(fs::metadata(at("user")).unwrap().permissions().mode() & 0o777, 0o755);
        assert!(removed.unwrap_err().to_string().contains("work/a/mount"));
        let is_left = ["work/key", "work/a/key", "work/a/z", "work/z"].map(|path| at(path).exists());
        assert_eq!(is_left, [root != "work"; 4]);
    }
}
