//! Random trees through `untar` and `tar`, against what GNU tar makes of the same archives.

use crate::harness::{builtin, shell};
use crate::values::*;
use fastrand::Rng;
use offshoot_filetree::{TreeWriter, remove_tree};
use offshoot_graph::Value;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Each prints an archive of the folder that it runs in.
const PACKERS: [&str; 13] = [
    "tar -c .",
    "tar -cS --label=volume -b 1 .",
    "tar -cS --format=oldgnu --listed-incremental=../snapshot .",
    "tar -cS --format=posix --xattrs .",
    "tar -cS --format=posix --sparse-version=0.0 .",
    "tar -cS --format=posix --sparse-version=0.1 --pax-option=mtime=86400.5 .",
    "tar -c --hard-dereference --owner=3000000 --mtime=@-1000 .",
    "find . -depth -print0 | tar -c --null --no-recursion -T -",
    "tar -cP --transform='s,^\\.,/top,S' .",
    "bsdtar -cf - .",
    "bsdtar -cf - --format=pax .",
    "bsdtar -cf - --format=gnutar .",
    "git init -q ../git; export GIT_DIR=../git/.git GIT_WORK_TREE=.; git add .
     git -c user.name=a -c user.email=a@b.c commit -qm tree; git archive --prefix=project/ HEAD",
];

fn grow(folder: &Path, depth: u32, files: &mut Vec<std::path::PathBuf>, random: &mut Rng) {
    for index in 0..random.u32(u32::from(depth == 0) * 6..9) {
        let stem = random.choice(["a", "é b", "-x\ny"]).unwrap().repeat(*random.choice(&[1, 1, 30]).unwrap());
        let path = folder.join(format!("{stem}{index}"));
        let mode = match random.u32(if files.is_empty() { 7..8 } else { 0..9 }) {
            0 | 1 if depth < 3 => {
                fs::create_dir(&path).unwrap();
                grow(&path, depth + 1, files, random);
                random.choice([0o755, 0o700, 0o1777, 0o2775])
            }
            2 => {
                let target = random.choice(["/usr/bin/env", "../../up", "a0", &"far/".repeat(40)]).unwrap().to_owned();
                offshoot_os::symlink(target.as_ref(), &path).map(|()| None).unwrap()
            }
            3 => fs::hard_link(random.choice(files.iter()).unwrap(), &path).map(|()| None).unwrap(),
            kind => {
                let (file, mut end) = (File::create(&path).unwrap(), 0);
                for _ in 0..if kind == 4 { random.u32(..40) } else { 1 } {
                    end += if kind == 4 { random.u64(..30_000) } else { 0 };
                    let length = random.usize(..3000);
                    offshoot_os::write_at(&file, end, &noise(random, length)).unwrap();
                    end += length as u64;
                }
                file.set_len(end + if kind == 4 { random.u64(..2) * 100_001 } else { 0 }).unwrap();
                files.push(path.clone());
                random.choice([0o644, 0o400, 0o755, 0o4711])
            }
        };
        mode.inspect(|&mode| offshoot_os::set_file_mode(&path, mode).unwrap());
        offshoot_os::set_modified(&path, random.i64(0..2_000_000_000_000_000_000)).unwrap();
    }
}

/// Kinds, modes, link counts, targets and contents. Times are those of files and links, and of folders too if asked.
fn described(root: &Path, folder_times: bool) -> String {
    let time = if folder_times { "%T@" } else { "" };
    let script = format!(
        "(find . -mindepth 1 \\( -type d -printf '%p %m {time}\\n' -o -printf '%p %y %m %n %T@ %l\\n' \\)
          find . -type f -exec cksum {{}} +) | sort"
    );
    String::from_utf8(shell(root, &script, b"")).unwrap()
}

fn unpacked_by_gnu_tar(base: &Path, name: &str, archive: &[u8]) -> std::path::PathBuf {
    fs::write(base.join("archive"), archive).unwrap();
    shell(base, &format!("umask 022; mkdir {name}; tar -xpf archive --no-same-owner -C {name} 2>/dev/null"), b"");
    base.join(name)
}

#[test]
#[ignore = "needs `bsdtar` on PATH"]
fn untar_gives_what_gnu_tar_gives_and_tar_packs_it_again() {
    for (seed, packer) in (0..).zip([PACKERS; 3].as_flattened()) {
        let (base, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(seed));
        let [source, ours] = ["source", "ours"].map(|name| base.path().join(name));
        [&source, &ours].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        grow(&source, 0, &mut Vec::new(), &mut random);
        let archive = shell(&source, packer, b"");
        let theirs = unpacked_by_gnu_tar(base.path(), "theirs", &archive);

        let (files, _) = builtin("untar", [&Stream::of_bytes(archive)], FILES).run_roughly(&mut random).unwrap();
        let mut writer = TreeWriter::new(&ours);
        files.pieces.iter().try_for_each(|piece| writer.piece(piece)).and_then(|()| writer.finish()).unwrap();
        // Where a folder's files don't follow it, its time is when it was unpacked.
        let is_in_order = !packer.starts_with("bsdtar") && !packer.contains("incremental");
        assert_eq!(described(&ours, is_in_order), described(&theirs, is_in_order), "seed {seed}: {packer}");

        let again = builtin("tar", [&files], BYTES).arg(Value::Bool(true)).run().bytes();
        let in_seconds = |tree: &Path| {
            let text = described(tree, false);
            text.split(' ')
                .map(|word| {
                    word.split_once('.')
                        .filter(|(whole, _)| whole.parse::<i64>().is_ok())
                        .map_or(word, |(whole, _)| whole)
                })
                .collect::<Vec<_>>()
                .join(" ")
        };
        if !packer.contains("@-") {
            assert_eq!(
                in_seconds(&unpacked_by_gnu_tar(base.path(), "again", &again)),
                in_seconds(&theirs),
                "seed {seed}"
            );
        }
        remove_tree(base.path()).unwrap();
    }
}

#[test]
fn a_file_with_more_holes_than_a_header_lists_stays_small() {
    let base = tempfile::tempdir().unwrap();
    let file = File::create(base.path().join("disk")).unwrap();
    (0..1500).for_each(|index| offshoot_os::write_at(&file, index * 16384, b"x").unwrap());
    file.set_len(1 << 40).unwrap();
    for format in ["gnu", "posix"] {
        let archive = shell(base.path(), &format!("mkdir {format}; tar -cS --format={format} disk"), b"");
        let files = builtin("untar", [&Stream::of_bytes(archive)], FILES).run();
        let mut writer = TreeWriter::new(base.path().join(format));
        files.pieces.iter().try_for_each(|piece| writer.piece(piece)).unwrap();
        let copy = base.path().join(format).join("disk").metadata().unwrap();
        assert!(copy.len() == 1 << 40 && copy.blocks() < file.metadata().unwrap().blocks() * 11 / 10);
        shell(base.path(), &format!("cmp -n 30000000 disk {format}/disk"), b"");
    }
}
