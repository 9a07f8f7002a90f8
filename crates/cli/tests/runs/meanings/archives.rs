//! A tree arrives as it left through `tar` and `untar`, whatever lies between.

use super::{made_by, paths, shell};

#[test]
fn a_hard_link_from_an_archive_never_gets_another_files_bytes() {
    let folder = made_by("echo old > a; ln a b; tar cf linked.tar a b; rm a; echo other > a; tar cf other.tar a");
    for other in [r#"bytes("new") | file("a")"#, r#"read("other.tar") | untar()"#] {
        for rest in [
            r#"write_files("out")"#,
            r#"tar() | write("out.tar")"#,
            r#"sort_by(f => f.path) | each(f => f.data) | write("all")"#,
            r#"each(f => f) | lay_out()"#,
        ] {
            let text = format!(
                r#"treatment lay_out(files: Stream<File>) {{ exec(["true"], files: files) }}
                treatment main() {{ concat({other}, read("linked.tar") | untar() | filter(f => f.path == "b")) | {rest} }}"#
            );
            let ended = folder.start(&text, "").ends("failed");
            folder.resume(&ended.assert_says("hard link to `a`").state, "").ends("failed");
        }
    }
}

#[test]
fn folders_that_bsdtar_lists_together_keep_their_modes_and_are_not_empty() {
    for form in ["pax", "gnu"] {
        let folder = made_by(&format!(
            "mkdir -p t/{{a,b/deep,c,empty}}; touch t/{{a,b/deep,c}}/key; chmod 700 t/*; touch -d @1000 t/*
             tar cf in.tar --format={form} --no-recursion t t/{{b,empty,c,a}} t/a/key t/c/key t/b/deep t/b/deep/key"
        ));
        assert_eq!(paths(&folder, r#"read("in.tar") | untar()"#), "t/a/key t/c/key t/b/deep/key t/empty");
        let body = r#"read("in.tar") | untar() | filter(f => f.kind == "file") | write_files("out")"#;
        folder.start_body(body, "").succeeds();
        assert_eq!(shell(&folder, "stat -c '%a %Y' out/t/*"), "700 1000\n".repeat(3));
    }
}

#[test]
fn tar_has_a_folders_mode_although_its_first_file_is_new() {
    let folder = made_by("mkdir -p -m 700 in/private; touch in/private/key");
    let body = r#"concat(bytes("") | file("private/a"), read_files("in/**")) | tar() | write("t")"#;
    folder.start_body(body, "").succeeds();
    assert_eq!(shell(&folder, "tar xpf t; stat -c %a private"), "700\n");
}

#[test]
fn tar_keeps_the_hard_links_of_many_files_that_could_have_been_parted() {
    let folder = made_by("mkdir -p in/a; for n in $(seq 2000); do echo $n > in/a/$n; done; cp -al in/a in/b");
    folder.start_body(r#"read_files("in/**") | filter(f => f.size > 0) | tar() | write("t")"#, "").succeeds();
    assert_eq!(shell(&folder, "tar tvf t | grep -c ^h || true"), "2000\n");
}

#[test]
fn tar_keeps_a_time_before_1970() {
    let folder = made_by("mkdir in; touch -d @-152323200 in/scan");
    let body = r#"let packed = read_files("in/*") | tar(times: true)
        packed | write("t")
        packed | untar() | write_files("out")"#;
    folder.start_body(body, "").succeeds();
    assert_eq!(shell(&folder, "tar xf t 2> /dev/null; stat -c %Y scan out/scan"), "-152323200\n".repeat(2));
}

#[test]
fn a_hard_link_gets_only_its_own_version_of_a_path() {
    let folder = made_by("echo old > a; ln a b; tar cf in.tar a b; rm a; echo new > a; ln a c; tar rf in.tar a c");
    let start = |files: &str, rest: &str| {
        let text = format!(
            r#"treatment show(files: Stream<File>) {{ sh('''cat [bc]''', files: files) | stdout() }}
            treatment main() {{ let all = read("in.tar") | untar(); {files} | {rest} }}"#
        );
        folder.start(&text, "")
    };
    let named = |path| format!(r#"all | filter(f => f.path == "{path}")"#);
    for mixed in [format!("concat(all | skip(2), {})", named("b")), format!("concat(all | take(1), {})", named("c"))] {
        for rest in [r#"write_files("out")"#, r#"tar() | write("out.tar")"#, "show()"] {
            start(&mixed, rest).ends("failed").assert_says("hard link to `a`");
        }
    }
    for whole in ["all", "all | tar() | untar()", r#"all | sort_by(f => f.path) | filter(f => f.path != "a")"#] {
        assert_eq!(start(whole, "show()").succeeds().text(), "old\nnew\n", "{whole}");
    }
}

#[test]
fn a_hard_link_to_a_hard_link_gets_its_body_from_a_sort() {
    let folder = made_by(
        "echo body > c; ln c b; tar cf in.tar c b; ln c a; tar cf more.tar b a; tar --delete -f more.tar b; tar Af in.tar more.tar",
    );
    assert!(shell(&folder, "tar tvf in.tar").contains("a link to b"));
    let body = r#"let sorted = read("in.tar") | untar() | sort_by(f => f.path)
        sorted | write_files("out")
        sorted | tar() | write("out.tar")
        sorted | each(f => concat("{f.size} " | bytes(), f.data)) | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "5 body\n".repeat(3));
    assert_eq!(shell(&folder, "mkdir x; tar xf out.tar -C x; cat {out,x}/[abc]"), "body\n".repeat(6));
}

#[test]
fn hard_links_take_nothing_from_the_number_of_files_that_a_sort_notes() {
    let folder = made_by(
        "mkdir z; seq 17000 | (cd z; xargs touch); cp -al z a; seq 17000 | sed 's,.*,z/&\\na/&,' | tar cf in.tar -T -",
    );
    let body =
        r#"read("in.tar") | untar() | sort_by(f => f.path) | filter(f => f.path == "a/17000") | write_files("out")"#;
    folder.start_body(body, "").succeeds();
    assert!(folder.has("out/a/17000"));
}

#[test]
#[ignore = "needs `bsdtar` on PATH"]
fn an_archived_acl_narrows_the_mode() {
    for packer in ["tar --acls", "tar --xattrs", "bsdtar --format=pax"] {
        let folder = made_by(&format!(
            "mkdir t; cd t; touch barred plain shared; chmod 644 *; chmod 600 shared
             setfacl -m u:1234:r shared; setfacl -m g:1234:- barred; {packer} -cf ../in.tar shared plain barred"
        ));
        folder.start_body(r#"read("in.tar") | untar() | tar() | write("out.tar")"#, "").succeeds();
        assert_eq!(shell(&folder, "tar xpf out.tar; stat -c %a shared plain barred"), "600\n644\n640\n", "{packer}");
    }
}

#[test]
fn so_does_an_archived_nfs4_acl() {
    let usual = "owner@:rwpaARWcCos::allow,group@:raRcs::allow,everyone@:r-----a-R-c--s:-------:allow";
    let files = [
        (format!("acl.ace={usual}"), "644"),
        (format!("acl.ace=group:everyone:d::deny:12,user:eve:r:fi:deny:7,{usual}"), "644"),
        (format!("acl.ace=user:eve:r::deny:7,{usual}"), "600"),
        (format!("acl.ace=group@:r::allow,group:guests:r::deny:7,{usual}"), "640"),
        ("acl.ace=everyone@:read_data:allow".into(), "600"),
        ("xattr.system.nfs4_acl=damaged".into(), "600"),
    ];
    let mut archive = tar::Builder::new(Vec::new());
    for (name, (attribute, _)) in files.iter().enumerate() {
        let ((key, value), mut header) = (attribute.split_once('=').unwrap(), tar::Header::new_ustar());
        archive.append_pax_extensions([(&*format!("SCHILY.{key}"), value.as_bytes())]).unwrap();
        header.set_mode(0o644);
        header.set_size(0);
        archive.append_data(&mut header, name.to_string(), std::io::empty()).unwrap();
    }
    let folder = crate::support::Folder::new();
    folder.write("in.tar", archive.into_inner().unwrap());
    folder.start_body(r#"read("in.tar") | untar() | tar() | write("out.tar")"#, "").succeeds();
    assert_eq!(Vec::from_iter(shell(&folder, "tar xpf out.tar; stat -c %a [0-9]").lines()), files.map(|it| it.1));
}

#[test]
fn folders_of_an_incremental_archive_keep_their_modes_and_are_not_empty() {
    for form in ["pax", "gnu"] {
        let folder = made_by(&format!(
            "mkdir -p t/{{a/deep,b/empty,c}}; touch t/{{a/deep,c}}/key; chmod 700 t/a t/a/deep t/c
             touch -d @1000 t/a t/a/deep t/c; tar cf in.tar --format={form} -g snapshot t"
        ));
        assert_eq!(paths(&folder, r#"read("in.tar") | untar()"#), "t/a/deep/key t/c/key t/b/empty");
        let body = r#"read("in.tar") | untar() | filter(f => f.kind == "file") | write_files("out")"#;
        folder.start_body(body, "").succeeds();
        assert_eq!(shell(&folder, "stat -c '%a %Y' out/t/{a,a/deep,c}"), "700 1000\n".repeat(3));
    }
}

#[test]
fn a_hard_link_to_a_symbolic_link_is_a_symbolic_link() {
    let folder =
        made_by("ln -s far a; ln -P a b; tar cf in.tar a b; rm a; echo new > a; ln a c; tar rf in.tar a c; rm a b c");
    let links = r#"read("in.tar") | untar() | filter(f => f.kind == "symlink")"#;
    assert_eq!(paths(&folder, links), "a b");
    folder.start_body(&format!(r#"{links} | write_files("out")"#), "").succeeds();
    assert_eq!(shell(&folder, "readlink out/b"), "far\n");
}

#[test]
fn a_folder_that_is_listed_after_its_files_gets_its_mode_or_fails_the_run() {
    let folder = made_by(
        "umask 022; mkdir -p d/{keys/old,open}; echo k > d/keys/old/id; echo o > d/open/a; chmod 700 d/keys
         pack() { tar -cf $1 --no-recursion -T -; }
         find d -depth | pack depth; { find d -type f | sort; find d -type d; } | pack last; find d/open -depth | pack open",
    );
    let start = |archive: &str, rest: &str| folder.start_body(&format!(r#"read("{archive}") | untar() | {rest}"#), "");
    let only_files = r#"filter(f => f.kind == "file")"#;
    for archive in ["depth", "last"] {
        start(archive, &format!(r#"write_files("{archive}.out")"#)).succeeds();
        assert_eq!(shell(&folder, &format!("stat -c %a {archive}.out/d/keys")).trim(), "700");
        assert_eq!(start(archive, &format!("{only_files} | each(f => f.data) | stdout()")).succeeds().text().len(), 4);
        for rest in [
            format!(r#"{only_files} | write_files("{archive}.some")"#),
            format!("{only_files} | tar() | stdout()"),
            r#"each(f => exec(["true"], files: f))"#.into(),
        ] {
            start(archive, &rest).ends("failed").assert_says("`d/keys`").assert_says("700");
        }
    }
    start("open", &format!(r#"{only_files} | write_files("open.out")"#)).succeeds();
}

#[test]
fn nothing_is_saved_in_a_folder_whose_mode_may_yet_come() {
    let folder = made_by(
        "umask 022; mkdir -p d/keys; echo k > d/keys/id; head -c 30000000 /dev/urandom > d/keys/large; chmod 700 d/keys
         tar -cf late --no-recursion d/keys/{id,large,}; tar -cf never d/keys/{id,large}; cat never never > twice",
    );
    let start = |archive: &str, rest: &str| {
        let is_joined = archive == "twice";
        folder.start_body(
            &format!(r#"read("{archive}") | untar({is_joined}) | {rest} | write_files("{archive}.out")"#),
            "",
        )
    };
    // With `take`, the run could be over before the folder's entry is read.
    for rest in ["take(1)", r#"filter(f => f.kind == "file")"#] {
        start("late", rest).ends("failed").assert_says("`d/keys`");
        assert!(!folder.has("late.out/d/keys"));
    }
    start("never", "take(2)").succeeds();
    start("twice", "skip(2)").succeeds();
    assert_eq!(
        shell(&folder, "diff -r d never.out/d && diff -r d twice.out/d && stat -c %a never.out/d"),
        shell(&folder, "stat -c %a never.out")
    );
}

#[test]
fn files_that_come_long_after_their_folder_get_its_mode() {
    let folder = made_by(
        "umask 022; mkdir -p d/{keys/old,open}; echo k > d/keys/id; chmod 700 d/keys
         tar -cf in --no-recursion d d/keys d/keys/old d/open d/keys/id",
    );
    folder.start_body(r#"read("in") | untar() | filter(f => f.kind == "file") | write_files("out")"#, "").succeeds();
    assert_eq!(shell(&folder, "stat -c %a out/d/keys").trim(), "700");
}

#[test]
fn folders_that_are_all_listed_first_keep_their_times() {
    let folder = made_by(
        "mkdir -p t/{a,b}/deep/er; touch t/{a,b}/deep/{,er/}key; find t -type d | xargs touch -d @1000
         { find t -type d; find t -type f; } | tar cf in.tar --no-recursion -T -",
    );
    for (step, out) in [("", "all"), (r#"| filter(f => f.kind == "file")"#, "some")] {
        folder.start_body(&format!(r#"read("in.tar") | untar() {step} | write_files("{out}")"#), "").succeeds();
        assert_eq!(shell(&folder, &format!("find {out}/t -type d | xargs stat -c %Y")), "1000\n".repeat(7));
    }
}

#[test]
fn a_try_gives_the_files_that_waited_for_the_end_of_a_broken_archive() {
    let folder = made_by(
        "mkdir logs; for day in 1 2 3 4; do head -c 300000 /dev/urandom > logs/$day; done
         tar c logs/* | head -c 1000000 > cut; tar cz logs/* | head -c 1000000 > cut.gz",
    );
    for source in [r#"read("cut")"#, r#"read("cut.gz") | gunzip(peek: true)"#] {
        for rest in
            [r#"}; t.value | take(9) | write_files("out")"#, r#"| take(9) | write_files("out", after: [ready]) }"#]
        {
            let body = format!(
                r#"let ready = exec(["true"]); let t = try {{ {source} | untar() {rest}; t.ok | to_json() | stdout()"#
            );
            assert_eq!(folder.start_body(&body, "").succeeds().text(), "false\n");
            assert_eq!(
                shell(&folder, "ls out/logs; stat -c %a out/logs; cmp {,out/}logs/3; rm -r out"),
                "1\n2\n3\n700\n"
            );
        }
    }
}

#[test]
fn tar_refuses_files_that_could_not_all_be_unpacked() {
    let folder = made_by("");
    let start = |files: &str| folder.start_body(&format!("{files} | tar() | stdout()"), "");
    for names in [r#""x", "x/y""#, r#""x", "z", "x/y/z""#, r#""x/y", "x""#] {
        let files = format!(r#"items([{names}]) | each(name => bytes("") | file(name))"#);
        start(&files).ends("failed").assert_says("both a file and a folder");
    }
    start(r#"range(2) | each(n => bytes("{n}") | file("report"))"#).ends("failed").assert_says("items 0 and 1");
    start(r#"range(2) | each(n => concat(bytes("{n}") | file("a"), bytes("same") | file("a")))"#).succeeds();
}

#[test]
fn a_reader_that_stops_early_does_not_miss_a_wrong_checksum() {
    let folder = made_by(
        "seq 3000000 | gzip -1 > sound; cp sound damaged
         printf 0000 | dd of=damaged bs=1 seek=$(($(stat -c %s sound) - 8)) conv=notrunc",
    );
    for lines in [
        r#"read("NAME") | gunzip(PEEK) | lines()"#,
        r#"read_files("NAME") | each(f => f.data | gunzip(PEEK) | lines())"#,
    ] {
        let start = |name, peek| {
            let lines = lines.replace("NAME", name).replace("PEEK", peek);
            folder.start_body(&format!("{lines} | take(1) | unlines() | stdout()"), "")
        };
        start("damaged", "").ends("failed").assert_says("damaged");
        for (name, peek) in [("sound", ""), ("damaged", "peek: true"), ("damaged", "peek: (range(1) | count()) > 0")] {
            assert_eq!(start(name, peek).succeeds().text(), "1\n");
        }
    }
    let endless = r#"sh("yes | gzip", check: false) | gunzip() | take(1) | stdout()"#;
    assert_eq!(folder.start_body(endless, "").succeeds().text(), "y");
}

#[test]
fn only_a_step_that_could_cut_an_archive_short_waives_its_checksum() {
    let folder = made_by(
        "seq 3000000 | gzip -1 > sound; cp sound damaged
         printf 0000 | dd of=damaged bs=1 seek=$(($(stat -c %s sound) - 8)) conv=notrunc",
    );
    let start = |steps: &str, name| folder.start_body(&format!("{} | stdout()", steps.replace("NAME", name)), "");
    for whole in [
        r#"read_files("NAME") | take(3) | each(f => f.data | gunzip() | take(1))"#,
        r#"zip(read_files("NAME"), range(3)) | each(pair => pair.left.data | gunzip() | take(1))"#,
        r#"bytes("NAME") | lines() | take(3) | each(path => read(path)) | gunzip() | take(1)"#,
    ] {
        start(whole, "damaged").ends("failed").assert_says("damaged");
        assert_eq!(start(whole, "sound").succeeds().text(), "1");
    }
    for cut in ["take(100000)", "chunks(50000) | take(2) | each(f => f.data)"] {
        assert_eq!(start(&format!(r#"read("NAME") | {cut} | gunzip() | take(1)"#), "sound").succeeds().text(), "1");
    }
}

#[test]
fn a_checksum_counts_only_if_a_branch_that_reads_the_data_is_taken() {
    let folder = made_by(
        "seq 3000000 | gzip -1 > sound; cp sound damaged; echo plain > plain
         printf 0000 | dd of=damaged bs=1 seek=$(($(stat -c %s sound) - 8)) conv=notrunc",
    );
    for choice in [
        "let unpacked = raw | gunzip()\n let data = if CHOSEN { unpacked } else { other }",
        "let unpacked = raw | gunzip() | take(2)\n let data = if CHOSEN { unpacked } else { other }",
        "let unpacked = raw | gunzip() on engine()\n let data = if !CHOSEN { other } else { unpacked | take(2) }",
    ] {
        let start = |name, is_chosen: bool| {
            let choice = choice.replace("CHOSEN", &format!("((range(1) | count()) == {})", u8::from(is_chosen)));
            let inputs = format!("let raw = read({name:?})\n let other = read(\"plain\")");
            folder.start_body(&format!("{inputs}\n {choice}\n data | take(1) | stdout()"), "")
        };
        start("damaged", true).ends("failed").assert_says("damaged");
        for (name, is_chosen, printed) in [("sound", true, "1"), ("plain", false, "p"), ("damaged", false, "p")] {
            assert_eq!(start(name, is_chosen).succeeds().text(), printed, "{choice}");
        }
    }
}

#[test]
fn zeros_right_after_an_entrys_attributes_are_not_the_end() {
    let folder =
        made_by("echo 1 > a; echo 2 > b; tar cf sound -H pax a b; head -c 3072 sound > in; truncate -r sound in");
    folder.start_body(r#"read("in") | untar() | write_files("out")"#, "").ends("failed").assert_says("zeros in place");
}

#[test]
fn folders_that_hold_only_folders_are_forgotten() {
    let folder = made_by(
        r#"python3 -c 'import tarfile
with tarfile.open("in", "w:gz", format=tarfile.GNU_FORMAT, compresslevel=1) as archive:
    for top in range(4600):
        for depth in range(32):
            entry = tarfile.TarInfo(str(top) + "/a" * depth)
            entry.type = tarfile.DIRTYPE if depth < 31 else tarfile.REGTYPE
            archive.addfile(entry)'"#,
    );
    let body = r#"read("in") | gunzip() | untar() | count() | to_json() | stdout()"#;
    assert_eq!(folder.start_body(body, "--memory 64MiB").succeeds().text(), "4600\n");
}
