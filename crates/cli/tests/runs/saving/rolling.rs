//! Files that a run replaces and removes as it goes.

use super::{die_at, shell, write_main};
use crate::support::Folder;

const CHANNEL: &str = r#"
    range(20) | each(n => bytes("{n}") | exec(["cat"]) | file("{n % 4 / 3}/{n}.ts"))
        | playlist("1/list", 2, w => "{w.first} {w.ended} " + join(w.paths, " "))
        | playlist("0/list", 2, w => "{w.first} {w.ended} " + join(w.paths, " "))
        | write_files("out", retain: 3)
    range(20) | map(n => "{n}") | publish("out/now")"#;

/// The slower playlist keeps more than `retain` would.
#[track_caller]
fn assert_ended(folder: &Folder) {
    let listing = shell(folder, "cd out; echo $(find * -type f | sort); cat 0/list; echo; cat 1/list; echo; cat now");
    let files = "0/16.ts 0/17.ts 0/18.ts 0/list 1/15.ts 1/19.ts 1/list now";
    assert_eq!(listing, format!("{files}\n13 true 17.ts 18.ts\n3 true 15.ts 19.ts\n19"));
}

#[test]
fn playlists_name_the_last_files_of_their_folders() {
    let folder = Folder::new();
    write_main(&folder, "main.flow", CHANNEL);
    shell(&folder, "offshoot run main.flow");
    assert_ended(&folder);
}

#[test]
#[ignore = "needs strace"]
fn a_root_that_dies_at_a_rename_leaves_no_playlist_that_names_a_missing_file() {
    for nth in [5, 6, 7, 8] {
        let folder = Folder::new();
        write_main(&folder, "main.flow", CHANNEL);
        die_at(&folder, "rename", nth);
        shell(&folder, "for n in 0 1; do for f in $(cut -d' ' -f3- out/$n/list); do test -e out/$n/$f; done; done");
        shell(&folder, "offshoot resume state");
        assert_ended(&folder);
    }
}
