//! Trees written from pieces and walked back.
#![cfg(unix)]

use offshoot_filetree::{Body, Glob, TreeReader, TreeWriter, locate, mark_own};
use offshoot_graph::{EachItem, FileForm, FileHeader, FileKind, Hole, Piece};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

type Item = (FileHeader, Vec<u8>);

fn item(path: &[u8], kind: FileKind, mode: u32, body: &str) -> Item {
    (FileHeader::new(path.to_vec(), kind, mode), body.into())
}

fn file(path: &str) -> Item {
    item(path.as_bytes(), FileKind::File, 0o644, "")
}

fn link(path: &str, target: &str) -> Item {
    (FileHeader::link(path.to_owned(), target.to_owned()), Vec::new())
}

fn hard_link(path: &str, first: &str) -> Item {
    let mut link = file(path);
    link.0.layout.same_as = Some(first.to_owned().into());
    link
}

fn write(mut writer: TreeWriter, items: &[Item]) -> io::Result<()> {
    items.iter().try_for_each(|(header, body)| {
        writer.piece(&header.to_piece())?;
        body.chunks(3001).try_for_each(|data| writer.piece(&Piece::Data(data.to_vec().into())))?;
        writer.piece(&Piece::FileEnd)
    })?;
    writer.finish()
}

fn read_after(root: &Path, glob: &Glob, form: FileForm, after: Option<&[u8]>) -> Vec<Item> {
    let with_body = |entry: offshoot_filetree::Entry| match entry.body {
        Body::Empty => (entry.header, Vec::new()),
        Body::OnDisk(path, _) => {
            let (content, length) = (fs::read(path).unwrap(), entry.header.notes.body_bytes.unwrap());
            let body = (0..length).map(|at| content[locate(&entry.header.layout, at).0 as usize]).collect();
            (entry.header, body)
        }
    };
    TreeReader::new(glob.walk(root, after), form, 0).map(|entry| with_body(entry.unwrap())).collect()
}

fn read(root: &Path, patterns: &[&str]) -> Vec<Item> {
    read_after(root, &Glob::confined(patterns).unwrap(), FileForm::Tree, None)
}

/// What a source would find in `root`, if links may lead anywhere in that.
fn found(root: &Path, patterns: &[&str]) -> String {
    let glob = Glob::new(patterns, |path| root.join(offshoot_os::path_from_bytes(path)).is_dir()).unwrap();
    let glob = glob.with_links_to(vec![root.canonicalize().unwrap()]);
    let paths =
        glob.walk(root.join(glob.base()), None).map(|found| String::from_utf8(found.unwrap().path.into()).unwrap());
    paths.collect::<Vec<_>>().join(" ")
}

fn made_by(script: &str) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    assert!(std::process::Command::new("sh").args(["-ec", script]).current_dir(&dir).status().unwrap().success());
    dir
}

const TREE: &str = "mkdir -p private/deep shut tmp empty; echo a > private/deep/a; echo su > su; echo ro > shut/ro
    printf x > tmp/\"$(printf '\\377')\"; ln private/deep/a z1; ln z1 z2; ln -s /bin/sh abs; ln -s ../../su private/deep/up
    echo head > sparse; truncate -s 1000000 sparse; echo tail >> sparse; truncate -s 3000001 sparse
    chmod 4755 su; chmod 400 shut/ro; chmod 555 shut; chmod 700 private; chmod 1777 tmp; chmod 2750 empty
    touch -t 200102030405 private/deep/a private; touch -h -t 196001010000 abs";

#[test]
fn a_tree_arrives_as_it_left_in_any_form() {
    let source = made_by(TREE);
    let sent = read(source.path(), &["**"]);
    let sparse = sent.iter().find(|(header, _)| header.path == "sparse").unwrap();
    assert_eq!(sparse.0.layout.holes[0], Hole { offset: 4096, length: 999_424 - 4096 });
    assert!(sent.iter().map(|(_, body)| body.len()).sum::<usize>() < 9000, "nothing swells");
    for form in [FileForm::Tree, FileForm::Separable, FileForm::Readable] {
        let copy = tempfile::tempdir().unwrap();
        let files = read_after(source.path(), &Glob::new(["**"], |_| false).unwrap(), form, None);
        write(TreeWriter::new(copy.path()), &files).unwrap();
        assert_eq!(read(copy.path(), &["**"]), sent, "{form:?}");
        let of = |name| fs::symlink_metadata(copy.path().join(name)).unwrap();
        assert_eq!(
            ["private", "shut", "tmp", "su"].map(|name| of(name).mode() & 0o7777),
            [0o700, 0o555, 0o1777, 0o4755]
        );
        assert!(of("z2").nlink() == 3 && of("abs").mtime() < 0 && of("sparse").blocks() < 100);
        assert_eq!(fs::read(copy.path().join("sparse")).unwrap(), fs::read(source.path().join("sparse")).unwrap());
        offshoot_filetree::remove_tree(copy.path()).unwrap();
    }
    for (done, (last, _)) in sent.iter().enumerate() {
        let rest = read_after(source.path(), &Glob::confined(["**"]).unwrap(), FileForm::Tree, Some(&last.path));
        assert_eq!(rest, sent[done + 1..], "a reader that starts again gives the same");
    }
    offshoot_filetree::remove_tree(source.path()).unwrap();
}

#[test]
fn a_hard_link_needs_its_first_name_only_if_it_has_no_body() {
    let (source, copy) = (made_by("echo x > a; ln a b"), tempfile::tempdir().unwrap());
    let second = |form| read_after(source.path(), &Glob::confined(["*"]).unwrap(), form, None).pop().unwrap();
    let error = write(TreeWriter::new(copy.path()), &[second(FileForm::Tree)]).unwrap_err();
    assert!(error.to_string().starts_with("`b`: it is a hard link to `a`"), "{error}");
    write(TreeWriter::new(copy.path()), &[item(b"a", FileKind::File, 0o644, "y\n"), second(FileForm::Separable)])
        .unwrap();
    assert_eq!(["a", "b"].map(|name| fs::read(copy.path().join(name)).unwrap()), [b"y\n", b"x\n"]);
}

#[test]
fn items_of_one_each_clash_only_if_their_last_files_differ() {
    let from = |each, number, body| {
        let mut file = item(b"report", FileKind::File, 0o644, body);
        (file.0.notes.items, file.0.notes.time) = (vec![EachItem { each, number }], Some(number as i64));
        file
    };
    let outcome = |items: &[Item]| {
        write(TreeWriter::new(tempfile::tempdir().unwrap().path()), items).map_err(|it| it.to_string())
    };
    outcome(&[from(1, 0, "same"), from(1, 1, "same"), from(2, 0, "other"), file("report")]).unwrap();
    outcome(&[from(1, 0, "base"), from(1, 0, "own"), from(1, 1, "base"), from(1, 1, "own")]).unwrap();
    for rest in [vec![], vec![from(1, 2, "a")], vec![file("report")]] {
        let error = outcome(&[vec![from(1, 0, "a"), from(1, 1, "b")], rest].concat()).unwrap_err();
        assert!(error.contains("items 0 and 1 of one `each` give different files as `report`"), "{error}");
    }
}

#[test]
fn a_name_that_exists_beats_its_reading_as_a_wildcard() {
    let dir = made_by(
        "mkdir -p 'Show [20]/s[1]' 'Show [20]/s1' 'Show 2' x
        touch 'Show [20]/s[1]/a' 'Show [20]/s1/b' 'Show 2/c' 'x/[id].js' x/i.js 'x/*.js'",
    );
    for (patterns, expected) in [
        (&["Show [20]/**"][..], "s1/b s[1]/a"),
        (&["Show [20]/**", "!Show [20]/s[1]"], "s1/b"),
        (&["Show [20]"], "Show [20]/s1/b Show [20]/s[1]/a"),
        (&["*/s[1]/*"], "Show [20]/s[1]/a"),
        (&["Show [21]/*"], "Show 2/c"),
        (&["x/[id].js"], "[id].js"),
        (&["x/*.js"], "*.js [id].js i.js"),
    ] {
        assert_eq!(found(dir.path(), patterns), expected, "{patterns:?}");
    }
}

#[test]
fn an_exclusion_that_can_be_read_two_ways_applies_both() {
    let dir = made_by("mkdir -p site/site; touch site/local.py site/site/local.py site/site/app.py");
    assert_eq!(found(dir.path(), &["site/**", "!site/local.py"]), "site/app.py");
}

#[test]
fn wildcards_enter_linked_folders_as_a_shell_does() {
    let dir =
        made_by("mkdir -p in/real far/deep; touch in/real/a far/b far/deep/c; ln -s ../far in/link; ln -s . in/loop");
    assert_eq!(found(dir.path(), &["in/l*k/*"]), "link/b");
    assert_eq!(found(dir.path(), &["in/*/?", "!loop"]), "link/b real/a");
    assert_eq!(found(dir.path(), &["in/l*k/**"]), "link/b link/deep/c");
    assert_eq!(found(dir.path(), &["in/**"]), "link loop real/a");
    assert_eq!(found(dir.path(), &["in/**/c"]), "");
    assert_eq!(read(dir.path(), &["in/link/*", "in/*/b"]), [], "a command's links are never read through");
}

#[test]
fn no_wildcard_goes_into_a_folder_of_offshoots_own() {
    let dir = made_by(
        "mkdir -p .offshoot/runs a/state/data service/runs diary .x.offshoot-0123456789abcdef-0123456789abcdef
        touch .offshoot/runs/r a/state/lock a/state/mine a/state/data/0 service/queue.db service/token service/lock diary/lock; for d in .x.*; do touch $d/0; done
        echo 'offshoot log 1' > a/state/journal; echo 'Dear diary, today' > diary/journal",
    );
    mark_own(&dir.path().join("cache")).unwrap();
    fs::write(dir.path().join("cache/entry"), "").unwrap();
    assert_eq!(found(dir.path(), &["**"]), "diary/journal diary/lock");
    assert_eq!(found(dir.path(), &["*/*"]), "diary/journal diary/lock");
    assert_eq!(found(dir.path(), &["a/state/**"]), "mine");
    assert_eq!(found(dir.path(), &["service/*"]), "");
    assert_eq!(found(dir.path(), &["a/state/journal"]), "journal");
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
        let found = read(dir.path(), patterns);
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
        assert_eq!(Glob::new(patterns, |_| false).unwrap().base(), Path::new(base));
    }
    assert!(Glob::new(["in/*/../x"], |_| false).is_err());
    assert!(["/x", "../x", ""].iter().all(|pattern| Glob::confined([pattern]).is_err()));
}

#[test]
fn nothing_is_written_outside_the_folder() {
    for items in [
        vec![file("../x")],
        vec![file("a//x")],
        vec![link("l", ".."), file("l/x")],
        vec![link("a/l", "../.."), item(b"a/l", FileKind::Folder, 0o700, "")],
        vec![link("l", ".."), hard_link("x", "l/beside")],
        vec![hard_link("x", "../beside")],
        vec![link("here", "."), link("here/l", "..")],
        vec![file("x/y"), file("x")],
    ] {
        let outer = tempfile::tempdir().unwrap();
        let dir = outer.path().join("inner");
        fs::create_dir(&dir).and_then(|()| fs::write(outer.path().join("beside"), "")).unwrap();
        assert!(write(TreeWriter::new(&dir), &items).is_err(), "{items:?}");
        assert_eq!(outer.path().read_dir().unwrap().count(), 2);
    }
}

#[test]
fn a_replaced_link_is_not_written_through() {
    let dir = tempfile::tempdir().unwrap();
    let later = item(b"l", FileKind::File, 0o644, "later");
    write(TreeWriter::new(dir.path()), &[file("a"), link("l", "a"), later]).unwrap();
    assert_eq!(["a", "l"].map(|name| fs::read_to_string(dir.path().join(name)).unwrap()), ["", "later"]);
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
        let walk = Glob::confined(["**"]).unwrap().walk(dir.path(), after).with_memory_bytes(0);
        assert!(walk.map(|found| found.unwrap().path).eq(paths[done..].iter().copied()), "after {done}");
    }
}

#[test]
fn the_walks_of_many_commands_share_their_memory() {
    const WALKS: usize = 10;
    let dir = tempfile::tempdir().unwrap();
    (0..4000).for_each(|number| fs::write(dir.path().join(format!("{number:0200}")), "").unwrap());
    let walk = || Glob::confined(["*"]).unwrap().walk(dir.path(), None).with_memory_bytes(1 << 20);
    let mut walks = Vec::from_iter(std::iter::repeat_with(walk).take(WALKS));
    walks.iter_mut().for_each(|walk| _ = walk.next().unwrap().unwrap());
    assert!(walks.iter().map(|walk| walk.key_bytes()).sum::<usize>() < 3 << 20);
    assert_eq!(walks.into_iter().flatten().count(), WALKS * 3999);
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
    fs::create_dir_all(outside.join("kept")).unwrap();
    fs::create_dir(&root).unwrap();
    std::os::unix::fs::symlink(&outside, root.join("link")).unwrap();
    // It grows from the top, since no path could name its bottom.
    let chain: std::path::PathBuf = std::iter::repeat_n("d", 100).collect();
    for _ in 0..300 {
        fs::create_dir_all(spare.join(&chain)).unwrap();
        fs::rename(&root, spare.join(&chain).join("e")).unwrap();
        offshoot_os::set_file_mode(&spare.join(&chain), 0o500).unwrap();
        fs::rename(&spare, &root).unwrap();
    }
    offshoot_filetree::remove_tree(&root).unwrap();
    assert!(!root.exists() && outside.join("kept").exists());
}

#[test]
fn a_tree_of_many_files_is_removed_and_what_it_links_to_stays() {
    let base = tempfile::tempdir().unwrap();
    let (root, outside) = (base.path().join("root"), base.path().join("outside"));
    fs::create_dir(&outside).unwrap();
    fs::write(outside.join("kept"), "").unwrap();
    for number in 0..9000 {
        let folder =
            if number < 5000 { root.join("flat") } else { root.join(format!("{}/{}", number % 7, number % 90)) };
        fs::create_dir_all(&folder).unwrap();
        match number % 100 {
            0 => std::os::unix::fs::symlink(&outside, folder.join(number.to_string())).unwrap(),
            _ => fs::write(folder.join(number.to_string()), "").unwrap(),
        }
    }
    offshoot_filetree::remove_tree(&root).unwrap();
    assert!(!root.exists() && outside.join("kept").exists());
}

#[test]
fn a_large_folder_gives_the_same_matches_however_it_is_listed() {
    let folder = tempfile::tempdir().unwrap();
    let matches = |pattern: &str| -> Vec<String> {
        let walk = Glob::new([pattern, "!f12?"], |_| false).unwrap().walk(folder.path(), None);
        walk.map(|found| String::from_utf8(found.unwrap().path.into()).unwrap()).collect()
    };
    let settle = |seconds| {
        let long_ago = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
        fs::File::open(folder.path()).unwrap().set_modified(long_ago).unwrap();
    };
    (0..400).for_each(|number| fs::write(folder.path().join(format!("f{number}")), "").unwrap());
    for seconds in [None, Some(1), None] {
        seconds.into_iter().for_each(settle);
        assert_eq!([matches("f39[0-1]"), matches("f12*")], [vec!["f390", "f391"], vec!["f12"]]);
        assert_eq!([matches("f7"), matches("f400"), matches("f123")], [vec!["f7"], vec![], vec![]]);
    }
    fs::write(folder.path().join("f12.new"), "").unwrap();
    assert_eq!(matches("f12*"), ["f12", "f12.new"]);
    settle(2);
    assert_eq!(matches("f12*"), ["f12", "f12.new"]);
}
