//! What a walk lists, also after it has shed its names.
#![cfg(unix)]

use offshoot_filetree::{Glob, mark_service_data};
use std::process::Command;

fn made_by(script: &str) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    assert!(Command::new("bash").args(["-ec", script]).current_dir(&dir).status().unwrap().success());
    dir
}

#[test]
fn awkward_names_and_exclusions_match_as_documented() {
    let dir = made_by(
        "mkdir -p a/a s/{'x[1]',x1} t/api/v1 u/job/runs own/runs; ln -s v1 t/api/current
         touch a/{,a/}test.py s/x1/b 's/x[1]/a' t/api/v1/index u/job/{queue.db,runs/x} own/{queue.db,mine}",
    );
    mark_service_data(&dir.path().join("own")).unwrap();
    for (patterns, expected) in [
        (&["a/**", "!a/test.py"][..], ""),
        (&["s/x[1]/*"], "a"),
        (&["*/x[1]/*"], "s/x[1]/a"),
        (&["a/**", "!**/test.py/"], "a/test.py test.py"),
        (&["t/**/*/current"], "api/current"),
        (&["u/**"], "job/queue.db job/runs/x"),
        (&["own/**"], "mine"),
        (&["a/*", "!{x,y}"], "refused"),
    ] {
        let is_folder = |path: &[u8]| dir.path().join(offshoot_os::path_from_bytes(path)).is_dir();
        let found = Glob::new(patterns, is_folder).map_or("refused".into(), |glob| {
            let walk = glob.walk(dir.path().join(glob.base()), None);
            Vec::from_iter(walk.map(|found| String::from_utf8(found.unwrap().path.into()).unwrap())).join(" ")
        });
        assert_eq!(found, expected, "{patterns:?}");
    }
}

#[test]
fn a_walk_may_shed_its_names_at_any_point() {
    let dir = made_by("mkdir -p {a,b.x,b,c}/{d,e,empty}; touch {a,b,c}/{d/,e/,}{1,2} b0 z");
    let glob = Glob::confined(["**"]).unwrap();
    let all = Vec::from_iter(glob.walk(dir.path(), None).map(|found| found.unwrap().path));
    for (skipped, every) in [(0, 1), (0, 3), (5, 1), (7, 2)] {
        let mut walk = glob.walk(dir.path(), all[..skipped].last().map(|path| &path[..]));
        for (index, path) in all.iter().enumerate().skip(skipped) {
            if index % every == 0 {
                walk.shed();
                assert_eq!(walk.key_bytes(), 0);
            }
            assert_eq!(walk.next().unwrap().unwrap().path, path);
        }
        assert!(walk.next().is_none());
    }
}
