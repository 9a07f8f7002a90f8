//! `tar` and `untar`, against the `tar` tool.

use crate::harness::{Call, builtin, shell};
use crate::values::*;
use offshoot_graph::FileKind::{File as Plain, Folder};

fn tar(files: &[File]) -> Vec<u8> {
    builtin("tar", [&Stream::of_files(files)], BYTES).run().bytes()
}

fn untar(archive: &[u8]) -> Call {
    builtin("untar", [&Stream::of_bytes(archive)], FILES)
}

fn link(path: &str, target: &str) -> File {
    (offshoot_graph::FileHeader::link(path.to_owned(), target.to_owned()), Vec::new())
}

/// Without times, and without what they say of the folders above them.
fn bare(mut files: Vec<File>) -> Vec<File> {
    files.iter_mut().for_each(|(file, _)| (file.notes, file.layout.folder_modes) = Default::default());
    files
}

/// Sorted by path.
fn tree() -> Vec<File> {
    let long = format!("long/{}/{}", "d".repeat(90), "é".repeat(40));
    vec![
        file("a b/run.sh", Plain, 0o755, "echo"),
        link("a b/up", "../big"),
        file("big", Plain, 0o600, noise(&mut fastrand::Rng::with_seed(0), (1 << 20) + 513)),
        file("empty", Plain, 0o644, ""),
        link("far", &long),
        file("hollow", Folder, 0o750, ""),
        file(long, Plain, 0o644, [7; 512]),
        file(*b"not-utf8-\xFF", Plain, 0o644, "x"),
    ]
}

#[test]
#[cfg(target_os = "linux")]
fn a_tree_survives_the_tar_tool_in_both_directions() {
    let folder = tempfile::tempdir().unwrap();
    shell(folder.path(), "tar -xpf -", &tar(&tree()));
    assert_eq!(shell(folder.path(), "'a b/run.sh' && wc -c < far", b""), b"\n512\n");
    for format in ["gnu", "pax"] {
        let mut files = untar(&shell(folder.path(), &format!("tar --format={format} -cf - ."), b"")).run().files();
        files.sort_by_key(|(header, _)| header.path.clone());
        assert!(bare(files) == tree(), "{format}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn hard_links_have_no_data_and_special_files_fail() {
    let folder = tempfile::tempdir().unwrap();
    let archive = |script| untar(&shell(folder.path(), script, b""));
    let linked = archive("mkdir d; echo x > a; ln a d/b; tar --format=ustar -cf - a d").run().files();
    builtin("_content", [&Stream::of_files(&linked[1..])], BYTES)
        .fails_with("`d/b` has no `data`: it is a hard link to `a`");
    archive("mkfifo pipe; tar -cf - pipe").fails_with("`pipe` isn't a file");
}

#[test]
#[cfg(target_os = "linux")]
fn hard_links_in_any_order_can_be_unpacked_and_one_without_its_file_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let script = "mkdir d; echo x > a; ln a b; ln a d/c; tar -cf - a b d";
    let files = untar(&shell(folder.path(), script, b"")).run().files();
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (empty, archive) = (tempfile::tempdir().unwrap(), tar(&order.map(|at| files[at].clone())));
        assert_eq!(shell(empty.path(), "tar -xf - && cat a b d/c && stat -c %h a", &archive), b"x\nx\nx\n3\n");
    }
    let packing = |files: &[File]| builtin("tar", [&Stream::of_files(files)], BYTES);
    packing(&files[1..]).fails_with("`b` can't be packed: it is a hard link to `a`");
    packing(&files[1..]).limit(10).is_over_limit("hard links that came before their files");

    let replaced = [files[1].clone(), files[0].clone(), file("b", Plain, 0o644, "new")];
    assert_eq!(shell(folder.path(), "rm a b; tar -xf - && cat b", &tar(&replaced)), b"new");
}

#[test]
fn archives_come_back_whole_also_when_joined() {
    assert!(
        bare(
            untar(&[tar(&tree()), tar(&[]), tar(&tree())].concat())
                .arg(offshoot_graph::Value::Bool(true))
                .run()
                .files()
        ) == [tree(), tree()].concat()
    );
    assert_eq!(untar(&tar(&[])).run().files(), []);
}

#[test]
fn nothing_leaves_its_folder() {
    assert_eq!(bare(untar(&tar(&[link("/x", "/tmp")])).run().files()), [link("x", "/tmp")]);
    for (files, reason) in [
        (vec![file("../x", Plain, 0o644, "")], "`..`"),
        (vec![file("a/../../x", Folder, 0o755, "")], "`..`"),
        (vec![link("x", "")], "not a path"),
        (vec![link("a/up", ".."), link("a/up/x", "../..")], "under a link"),
        (vec![link("a", "b"), file("./a//x", Plain, 0o644, "")], "under a link"),
    ] {
        // `tar` refuses to pack some of these together.
        let entries = files.chunks(1).map(tar).flat_map(|alone| alone[..alone.len() - 1024].to_vec());
        untar(&Vec::from_iter(entries.chain([0; 1024]))).fails_with(reason);
    }
}

#[test]
fn damaged_or_short_archives_fail() {
    let whole = tar(&[file("n".repeat(120), Plain, 0o644, [0; 1030]), file("b", Plain, 0o644, "x")]);
    for length in (0..whole.len() - 512).step_by(64) {
        untar(&whole[..length]).fails_with("cut short");
    }
    untar(&[b"x", &whole[1..]].concat()).fails_with("checksum");
    untar(&[b'x'; 2000]).fails_with("isn't a tar archive");
}

/// Binary attributes, such as those that macOS adds, may hold any byte.
#[test]
#[cfg(target_os = "linux")]
fn pax_attributes_may_hold_line_ends() {
    let folder = tempfile::tempdir().unwrap();
    let script = "printf x > 'é\n20 path=other'; tar --format=pax --pax-option='note:=a\n\nb' -cf - é*";
    let files = untar(&shell(folder.path(), script, b"")).run().files();
    assert_eq!(files.iter().map(|file| &file.0.path[..]).collect::<Vec<_>>(), ["é\n20 path=other".as_bytes()]);
}

#[test]
fn a_compressed_archive_is_named_as_such() {
    for (pack, advice) in [("gzip", "`gunzip()`"), ("zstd", "`unzstd()`")] {
        for files in [Vec::new(), tree()] {
            untar(&builtin(pack, [&Stream::of_bytes(tar(&files))], BYTES).arg(int(1)).run().bytes()).fails_with(advice);
        }
    }
}
