//! Trees written from pieces and walked back.
#![cfg(unix)]

use offshoot_filetree::{Glob, TreeWriter, open_body};
use offshoot_graph::{FileHeader, FileKind, Piece};
use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::Path;

type Item = (FileHeader, Vec<u8>);

fn item(path: &[u8], kind: FileKind, mode: u32, body: &str) -> Item {
    (FileHeader::new(path.to_vec(), kind, mode), body.into())
}

fn file(path: &str) -> Item {
    item(path.as_bytes(), FileKind::File, 0o644, "")
}

fn link(path: &str, target: &str) -> Item {
    item(path.as_bytes(), FileKind::Symlink, 0o777, target)
}

fn write(mut writer: TreeWriter, items: &[Item]) -> io::Result<()> {
    items.iter().try_for_each(|(header, body)| {
        writer.piece(&header.to_piece())?;
        body.chunks(2).try_for_each(|data| writer.piece(&Piece::Data(data.to_vec().into())))?;
        writer.piece(&Piece::FileEnd)
    })
}

fn read(root: &Path, patterns: &[&str]) -> io::Result<Vec<Item>> {
    let with_body = |(header, on_disk): (FileHeader, std::path::PathBuf)| {
        let mut body = Vec::new();
        open_body(&header, &on_disk)?.read_to_end(&mut body)?;
        Ok((header, body))
    };
    Glob::confined(patterns).unwrap().walk(root, None).map(|found| with_body(found?)).collect()
}

#[test]
fn a_tree_comes_back_whole_and_sorted() {
    let dir = tempfile::tempdir().unwrap();
    let sorted = [
        item(b"a", FileKind::Folder, 0o750, ""),
        item(b"a.txt", FileKind::File, 0o400, "read only"),
        item(b"b.sh", FileKind::File, 0o775, "#!/bin/sh"),
        link("b/up", "../a.txt"),
        item(b"b/\xff x", FileKind::File, 0o644, "not UTF-8"),
    ];
    write(TreeWriter::new(dir.path()), &sorted.iter().rev().cloned().collect::<Vec<_>>()).unwrap();
    assert_eq!(read(dir.path(), &["**"]).unwrap(), sorted);
}

#[test]
fn patterns_choose_and_exclude() {
    let dir = tempfile::tempdir().unwrap();
    let mut items = Vec::from(["a.c", "out/b.c", "out/b.o", "out/deep/c.c"].map(file));
    items.push(item(b"out/empty", FileKind::Folder, 0o755, ""));
    write(TreeWriter::new(dir.path()), &items).unwrap();
    for (patterns, expected) in [
        (&["*"][..], "a.c"),
        (&["**/*.c"], "a.c out/b.c out/deep/c.c"),
        (&["./out/*", "out/b.c"], "out/b.c out/b.o"),
        (&["out"], "out/b.c out/b.o out/deep/c.c out/empty"),
        (&["!**/*.o", "out/", "!out/deep"], "out/b.c out/empty"),
        (&["missing/*"], ""),
    ] {
        let found = read(dir.path(), patterns).unwrap();
        let paths: Vec<_> = found.iter().map(|(header, _)| str::from_utf8(&header.path).unwrap()).collect();
        assert_eq!(paths.join(" "), expected, "{patterns:?}");
    }
}

#[test]
fn the_base_is_the_fixed_leading_folders() {
    for (patterns, base) in [
        (&["*.ts"][..], "."),
        (&["/*"], "/"),
        (&["../in//my clips/*/a.ts"], "../in/my clips"),
        (&["/in/a/x", "/in/b/**", "!**/*.o"], "/in"),
        (&[r"in/\[1\]/"], "in/[1]"),
    ] {
        assert_eq!(Glob::new(patterns).unwrap().base(), Path::new(base));
    }
    assert!(Glob::new(["in/*/../x"]).is_err());
    assert!(["/x", "../x", ""].iter().all(|pattern| Glob::confined([pattern]).is_err()));
}

#[test]
fn nothing_is_written_outside_the_folder() {
    for items in [
        vec![file("../x")],
        vec![file("a//x")],
        vec![link("l", "..")],
        vec![link("l", "/")],
        vec![link("a/l", "../..")],
        vec![link("here", "."), link("l", "here/..")],
        vec![link("here", "."), link("here/l", "..")],
        vec![file("x/y"), file("x")],
    ] {
        let outer = tempfile::tempdir().unwrap();
        let dir = outer.path().join("inner");
        std::fs::create_dir(&dir).unwrap();
        assert!(write(TreeWriter::new(&dir), &items).is_err(), "{items:?}");
        assert_eq!(outer.path().read_dir().unwrap().count(), 1);
    }
}

#[test]
fn a_replaced_link_is_not_written_through() {
    let dir = tempfile::tempdir().unwrap();
    let later = item(b"l", FileKind::File, 0o644, "later");
    write(TreeWriter::new(dir.path()), &[file("a"), link("l", "a"), later.clone()]).unwrap();
    assert_eq!(read(dir.path(), &["*"]).unwrap(), [file("a"), later]);
}

#[test]
fn a_confined_walk_neither_follows_nor_gives_a_link_that_leaves() {
    let (dir, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    std::fs::write(outside.path().join("x"), "").unwrap();
    offshoot_os::symlink(outside.path(), &dir.path().join("out")).unwrap();
    assert_eq!(read(dir.path(), &["out/*"]).unwrap(), []);
    assert!(read(dir.path(), &["*"]).unwrap_err().to_string().contains("outside its folder"));
}

#[test]
fn a_walk_with_little_memory_resumes_anywhere() {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let mut name = |length| (0..length).map(|_| *random.choice(b"a.0-").unwrap() as char).collect::<String>();
    // Long names, so that the top folder takes several listings.
    let paths: BTreeSet<_> = (0..3000)
        .map(|index| match index % 5 {
            0 => format!("d{}/d{}/f{}", name(index % 3), name(1), name(2)),
            _ => format!("d{}f", name(150)),
        })
        .collect();
    write(TreeWriter::new(dir.path()), &paths.iter().map(|path| file(path)).collect::<Vec<_>>()).unwrap();
    let paths: Vec<_> = paths.iter().map(String::as_bytes).collect();
    for done in (0..paths.len()).step_by(97) {
        let after = done.checked_sub(1).map(|last| paths[last]);
        let walk = Glob::new(["**"]).unwrap().walk(dir.path(), after).with_memory_bytes(0);
        assert!(walk.map(|found| found.unwrap().0.path).eq(paths[done..].iter().copied()), "after {done}");
    }
}

#[test]
fn a_glob_may_be_as_long_as_a_path() {
    assert!(Glob::confined(["**/".repeat(1365) + "a"]).unwrap().matches(("b/".repeat(2000) + "a").as_bytes()));
    assert!(Glob::confined(["**/".repeat(1366)]).unwrap_err().contains("over 4096 bytes"));
}

#[test]
fn a_tree_of_any_depth_is_removed() {
    let base = tempfile::tempdir().unwrap();
    let (root, spare, outside) = (base.path().join("root"), base.path().join("spare"), base.path().join("outside"));
    std::fs::create_dir_all(outside.join("kept")).unwrap();
    std::fs::create_dir(&root).unwrap();
    std::os::unix::fs::symlink(&outside, root.join("link")).unwrap();
    // It grows from the top, since no path could name its bottom.
    let chain: std::path::PathBuf = std::iter::repeat_n("d", 100).collect();
    for _ in 0..300 {
        std::fs::create_dir_all(spare.join(&chain)).unwrap();
        std::fs::rename(&root, spare.join(&chain).join("e")).unwrap();
        offshoot_os::set_file_mode(&spare.join(&chain), 0o500).unwrap();
        std::fs::rename(&spare, &root).unwrap();
    }
    offshoot_filetree::remove_tree(&root).unwrap();
    assert!(!root.exists() && outside.join("kept").exists());
}
