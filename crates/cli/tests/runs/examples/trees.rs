//! The examples whose tools go by times and links.

use super::{example, shell};
use crate::support::Folder;

/// Puts a program on the path that notes each of its calls in `calls/NAME`, and then runs the real one.
fn note_calls(folder: &Folder, name: &str) {
    let (real, calls) = (shell(folder, &format!("command -v {name}")), folder.path(&format!("calls/{name}")));
    folder.write(&format!("calls/{name}"), "");
    folder.write(
        &format!("bin/{name}"),
        format!("#!/bin/sh\necho \"$*\" >> '{}'\nexec {} \"$@\"\n", calls.display(), real.trim()),
    );
    shell(folder, &format!("chmod +x bin/{name}"));
}

#[test]
#[ignore = "needs autoconf and automake"]
fn a_release_builds_from_its_tarball_and_nothing_is_made_twice() {
    let folder = Folder::new();
    let configure = "AC_INIT([greet], [1.0])\nAM_INIT_AUTOMAKE([foreign])\nAC_PROG_CC\nAC_CONFIG_HEADERS([config.h])\n\
                     AC_CONFIG_FILES([Makefile])\nAC_OUTPUT\n";
    folder.write("greet/configure.ac", configure);
    let makefile = "bin_PROGRAMS = greet\ngreet_SOURCES = words.c\nTESTS = greet\n\
                    unitdir = /lib/systemd/system\ndist_unit_DATA = greet.service\n\
                    install-exec-hook:\n\tln -s /usr/bin/greet \"$(DESTDIR)$(bindir)/hi\"\n";
    folder.write("greet/Makefile.am", makefile);
    folder.write("greet/greet.service", "[Unit]");
    folder.write(
        "greet/words.c",
        "#include <stdio.h>\n#include \"config.h\"\nint main(void) { puts(PACKAGE_STRING); }\n",
    );
    note_calls(&folder, "gcc");
    folder.start_in("state", &example("release"), "source=greet name=greet out=out").succeeds();

    assert_eq!(folder.files("out"), ["greet-binary.tar.gz", "greet.tar.gz"]);
    let said = shell(&folder, "cd out; tar -xzf greet-binary.tar.gz; greet/usr/bin/greet; readlink greet/usr/bin/hi");
    assert_eq!(said, "greet 1.0\n/usr/bin/greet\n");
    assert_eq!(folder.text("out/greet/lib/systemd/system/greet.service"), "[Unit]");
    assert_eq!(
        folder.text("calls/gcc").lines().filter(|call| call.contains("words")).count(),
        2,
        "one compile, one link"
    );
    let log = folder.ask("logs state");
    assert!(log.contains("PASS: greet") && !log.contains("aclocal"), "make ran autotools again:\n{log}");
}

#[test]
#[ignore = "compiles a project"]
fn shards_of_a_cargo_build_compile_nothing() {
    let folder = Folder::new();
    let package = |name| format!("[package]\nname = '{name}'\nversion = '1.0.0'\nedition = '2024'\n");
    folder.write("shop/Cargo.toml", format!("[workspace]\n{}[dependencies]\nzoo.path = 'zoo'\n", package("shop")));
    // It has cargo look at the times of folders too.
    folder.write("shop/build.rs", r#"fn main() { println!("cargo::rerun-if-changed=assets") }"#);
    folder.write("shop/assets/deep/logo", "");
    let tests: String = (0..6).map(|n| format!("#[test] fn case_{n}() {{ assert_eq!(zoo::SIZE, 3) }}\n")).collect();
    folder.write("shop/src/main.rs", format!("fn main() {{}}\n{tests}"));
    folder.write("shop/zoo/Cargo.toml", package("zoo"));
    folder.write("shop/zoo/src/lib.rs", "pub const SIZE: u8 = 3;");
    shell(&folder, "cd shop; cargo generate-lockfile -q");
    folder.run(&example("shards"), &format!("source=shop home={} out=out shards=3", std::env::var("HOME").unwrap()));

    let logs: String = (1..=3).map(|shard| folder.text(&format!("out/shard-{shard}.log"))).collect();
    assert!((0..6).all(|n| logs.matches(&format!("case_{n} ... ok")).count() == 1), "{logs}");
    assert!(logs.contains("Finished") && !logs.contains("Compiling"), "{logs}");
}

#[test]
#[ignore = "needs Python's venv"]
fn a_virtual_environment_works_on_other_engines() {
    let folder = Folder::new();
    folder.write("wheel/prices.py", "TEA = 3\n");
    folder.write("wheel/prices-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: prices\nVersion: 1\n");
    folder.write("wheel/prices-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n");
    folder.write("wheel/prices-1.dist-info/RECORD", "");
    folder.write("project/requirements.txt", "--no-index\n./prices-1-py3-none-any.whl\n");
    shell(&folder, "cd wheel; python3 -m zipfile -c ../project/prices-1-py3-none-any.whl *");
    let test = "import sys, unittest, prices\nclass Tea(unittest.TestCase):\n    def test_it(self):\n        \
                self.assertTrue(prices.TEA == 3 and sys.prefix.endswith('.venv'))\n";
    ["test_a", "test_b", "unit/test_c"]
        .into_iter()
        .for_each(|name| folder.write(&format!("project/tests/{name}.py"), test));
    folder.run(&example("venv"), "source=project out=out engines=2");

    assert_eq!(folder.files("out"), ["test_a.py/report.txt", "test_b.py/report.txt", "unit/test_c.py/report.txt"]);
    assert!(
        folder.text("out/test_b.py/report.txt").contains("test_b.Tea")
            && folder.text("out/test_a.py/report.txt").ends_with("OK\n")
    );
}

#[test]
fn a_large_kept_tree_is_saved_as_it_was_made() {
    let folder = Folder::new();
    let make = "mkdir a b; seq 300000 | split -a 3 -l 500 - a/; seq 40000 > a/amm; : > a/ann; cp a/* b";
    let extras = "truncate -s 5M b/aqq; ln b/arr b/hard; ln -s arr b/soft";
    shell(&folder, &format!("mkdir -p made/plain made/mixed; cd made/plain; {make}; cd ../mixed; {make}; {extras}"));
    let save = |name, script| format!(r#"sh("{script}", keep: ["**"]).files | write_files("out/{name}")"#);
    folder
        .start_body(&[save("plain", make.into()), save("mixed", format!("{make}; {extras}"))].join("\n"), "")
        .succeeds();
    assert_eq!(shell(&folder, "diff -r --no-dereference made out; [ out/mixed/b/hard -ef out/mixed/b/arr ]"), "");
}
