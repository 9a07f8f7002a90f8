//! Who may read an output. These act as other users, so they need root.

use crate::support::*;
use std::process::Command;

const OWNER: &str = "--reuid 47001 --regid 47100 --groups 47101";
const SINKS: [&str; 3] = ["whole", "log", "tree/it"];
const PROGRAM: &str = r#"treatment main() {
    let data = "new" | bytes()
    data | write("out/whole")
    data | append("out/log", replace: true)
    data | file("it") | write_files("out/tree")
}"#;

/// In a folder that other users can reach.
struct Scene(tempfile::TempDir);

impl Scene {
    /// Runs the program as an ordinary user, after a script that has the three outputs in `$ALL`.
    fn after(script: &str, umask: &str) -> Self {
        let scene = Self(tempfile::tempdir().unwrap());
        std::fs::write(scene.0.path().join("main.flow"), PROGRAM).unwrap();
        std::fs::copy(crate::places::binary(), scene.0.path().join("offshoot")).unwrap();
        let all = SINKS.map(|name| format!("out/{name}")).join(" ");
        let prepare =
            format!("ALL='{all}'; umask 022; mkdir -p out/tree; chmod 755 .; chown -R 47001:47100 .; {script}");
        scene.shell(&format!("{prepare}\numask {umask}; setpriv {OWNER} ./offshoot run -q main.flow"));
        scene
    }

    #[track_caller]
    fn shell(&self, script: &str) -> String {
        let output = Command::new("sh").args(["-ec", script]).current_dir(self.0.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// How many of the outputs this user, with this one group, can read.
    fn readable_by(&self, user: u32, group: u32) -> usize {
        let read =
            |name| self.shell(&format!("setpriv --reuid {user} --regid {group} --clear-groups cat out/{name} || :"));
        SINKS.into_iter().filter(|&name| read(name) == "new").count()
    }
}

const OLD: &str = "for f in $ALL; do echo old > $f; done; chown 47001:47100 $ALL;";

#[test]
#[ignore = "needs root and setfacl"]
fn a_new_file_follows_the_umask_or_its_folders_default_acl() {
    assert_eq!(Scene::after("", "022").readable_by(47002, 47200), 3);
    let scene = Scene::after("", "027");
    assert_eq!([47100, 47200].map(|group| scene.readable_by(47002, group)), [3, 0]);
    let scene = Scene::after("chgrp -R 47102 out; chmod -R g+s out; setfacl -R -d -m u:47003:r,o::- out", "077");
    assert_eq!([(47003, 47200), (47002, 47102), (47002, 47100)].map(|it| scene.readable_by(it.0, it.1)), [3, 3, 0]);
}

#[test]
#[ignore = "needs root and setfacl"]
fn a_tree_may_have_a_folder_that_its_owner_cannot_enter() {
    let pack = "mkdir d e; echo x > d/x; echo y > e/y; chmod 600 d; tar -cf in.tar d e";
    let program = r#"treatment main() { read("in.tar") | untar() | write_files("out") }"#;
    let scene = Scene::after(&format!("{pack}; echo '{program}' > main.flow"), "022");
    assert_eq!(scene.shell("cat out/d/x out/e/y; stat -c %a out/d"), "x\ny\n600\n");
}

#[test]
#[ignore = "needs root and setfacl"]
fn a_replaced_file_keeps_its_group_and_its_acl() {
    let scene = Scene::after(&format!("{OLD} chgrp 47101 $ALL; chmod 640 $ALL"), "022");
    assert_eq!([47101, 47100].map(|group| scene.readable_by(47002, group)), [3, 0]);
    let scene = Scene::after(&format!("{OLD} chmod 600 $ALL; setfacl -m u:47003:r $ALL"), "022");
    assert_eq!([47003, 47002].map(|user| scene.readable_by(user, 47100)), [3, 0]);
}

#[test]
#[ignore = "needs root and setfacl"]
fn a_replaced_file_is_opened_to_nobody_by_what_cannot_be_kept_or_is_inherited() {
    for (change, user, group) in [
        ("chgrp 47102 $ALL; chmod 640 $ALL", 47002, 47100),
        ("chgrp 47102 $ALL; chmod 604 $ALL", 47002, 47102),
        ("chgrp 47102 $ALL; chmod 640 $ALL; setfacl -m u:47003:r $ALL", 47002, 47100),
        ("setfacl -m u:47003:- $ALL", 47003, 47200),
        ("chmod 640 $ALL; setfacl -d -m u:47003:r out out/tree", 47003, 47200),
    ] {
        let scene = Scene::after(&format!("{OLD} {change}"), "000");
        assert_eq!([scene.readable_by(user, group), scene.readable_by(47001, 47100)], [0, 3], "{change}");
    }
}

#[test]
fn a_tree_does_not_open_a_private_folder() {
    let folder = Folder::new();
    let shell = |script| folder.command("sh").args(["-ec", script]).output().unwrap().stdout;
    shell("mkdir -p in/private out/private; chmod 755 in/private; chmod 700 out/private");
    folder.start_body(r#"read_files("in/**") | write_files("out")"#, "").succeeds();
    assert_eq!(shell("stat -c %a out/private"), b"700\n");
}
