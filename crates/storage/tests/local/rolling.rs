//! `publish` and `retain` on a disk.

use crate::harness::rolling::*;
use crate::harness::*;
use offshoot_graph::{FileHeader, FileKind, Hole, Piece};
use std::fs;
use std::path::PathBuf;
use tempfile::tempdir;

struct Folder(PathBuf);

impl Place for Folder {
    fn url(&self) -> String {
        self.0.display().to_string()
    }

    fn get(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.0.join(name)).ok()
    }

    fn put(&self, name: &str, content: &str) {
        _ = fs::remove_file(self.0.join(name));
        fs::create_dir_all(&self.0).and_then(|()| fs::write(self.0.join(name), content)).unwrap();
    }

    fn names(&self) -> Vec<String> {
        files_below(&self.0).iter().map(|path| path.file_name().unwrap().display().to_string()).collect()
    }
}

#[test]
fn a_disk_keeps_the_promises_of_rolling_sinks() {
    for promise in PROMISES {
        let base = tempdir().unwrap();
        promise(base.path(), &Folder(base.path().join("out")));
    }
}

#[test]
fn a_file_that_was_written_over_in_place_is_not_removed() {
    let base = tempdir().unwrap();
    let (root, place) = (Engine::create(base.path()), Folder(base.path().join("out")));
    let mut sink = retaining(&root, &place, "1", None);
    for name in ["a", "b", "c"] {
        let pieces = [FileHeader::plain(name).to_piece(), Piece::Data("ours".into()), Piece::FileEnd];
        show(&root, &mut sink, &pieces).unwrap();
        if name == "a" {
            fs::write(place.0.join(name), "mine").unwrap();
        }
    }
    assert_eq!(place.names(), ["a", "c"]);
}

#[test]
fn what_is_staged_stays_small_however_many_files_pass() {
    let base = tempdir().unwrap();
    let (root, place) = (Engine::create(base.path()), Folder(base.path().join("out")));
    let mut sink = retaining(&root, &place, "2", None);
    for round in 0..10 {
        let files = (0..100).flat_map(|number| {
            let mut header = FileHeader::plain(format!("{round}-{number}"));
            header.notes.folder_times = vec![Some(i64::MAX); 1000];
            [header.to_piece(), Piece::Data(vec![1; 10_000].into()), Piece::FileEnd]
        });
        show(&root, &mut sink, &Vec::from_iter(files)).unwrap();
    }
    // And the seal.
    assert_eq!(files_below(&base.path().join("state/data")).len(), 2 + 1);
    assert_eq!(place.names(), ["9-98", "9-99"]);
}

#[test]
fn holes_are_filled_in_and_links_and_unretained_playlists_are_refused() {
    let base = tempdir().unwrap();
    let (root, place) = (Engine::create(base.path()), Folder(base.path().join("out")));
    let (mut sink, mut sparse) = (retaining(&root, &place, "2", None), FileHeader::plain("a/sparse"));
    sparse.layout.holes = vec![Hole { offset: 1, length: 2 }, Hole { offset: 4, length: 1 }];
    show(&root, &mut sink, &[sparse.to_piece(), Piece::Data("xy".into()), Piece::FileEnd]).unwrap();
    assert_eq!(place.get("a/sparse").unwrap(), "x\0\0y\0");
    assert_fails(sink.feed(&entry(b"link", FileKind::Symlink, 0o777, b"x")), "only for plain files");
    assert_fails(root.stage("write_files", 5, "plain", &listed_segment(0)), "needs `write_files` to have a `retain`");
    assert_fails(root.start("write_files", 6, &["none", "0"], None), "at least 1");
}

#[cfg(unix)]
#[test]
fn every_version_is_as_private_as_the_file_from_before_the_run() {
    let base = tempdir().unwrap();
    let (root, place) = (Engine::create(base.path()), Folder(base.path().join("out")));
    place.put("now", "old");
    offshoot_os::set_file_mode(&place.0.join("now"), 0o600).unwrap();
    let mut sink = publishing(&root, &place, None);
    for text in ["1", "2"] {
        show(&root, &mut sink, &version(text)).unwrap();
        assert_eq!(offshoot_os::file_mode(&place.0.join("now").metadata().unwrap()) & 0o777, 0o600);
    }
}

#[cfg(unix)]
#[test]
fn after_resume_the_rest_goes_where_a_link_first_led() {
    let base = tempdir().unwrap();
    let [first, second, link] = ["first", "second", "link"].map(|name| Folder(base.path().join(name)));
    let turn_to = |folder: &Folder| {
        _ = fs::remove_file(&link.0);
        fs::create_dir(&folder.0).and_then(|()| offshoot_os::symlink(&folder.0, &link.0)).unwrap()
    };
    turn_to(&first);
    let root = Engine::create(base.path());
    let (mut files, mut versions) = (retaining(&root, &link, "2", None), publishing(&root, &link, None));
    show(&root, &mut files, &file("a", b"a")).and_then(|()| show(&root, &mut versions, &version("1"))).unwrap();
    let states = [files, versions].map(|sink| sink.state());
    drop(root);
    turn_to(&second);
    let root = Engine::resume(base.path()).0;
    show(&root, &mut retaining(&root, &link, "2", Some(&states[0])), &file("b", b"b")).unwrap();
    show(&root, &mut publishing(&root, &link, Some(&states[1])), &version("2")).unwrap();
    assert_eq!(
        (first.names().join(" "), first.get("now").unwrap(), second.names()),
        ("a b now".into(), "2".into(), vec![])
    );
}
