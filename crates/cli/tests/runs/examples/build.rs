use super::{example, shell};
use crate::support::Folder;

const TESTS: usize = 9;
const SHARDS: usize = 3;

/// Commits a project whose builds run `hold debug` or `hold release`, and whose tests run `hold test`. Gives the
/// example's parameters.
fn commit_project(folder: &Folder, more_code: &str) -> String {
    let hold =
        |name: &str| format!("assert!(std::process::Command::new(\"hold\").arg({name}).status().unwrap().success())");
    let tests: String = (0..TESTS).map(|n| format!("#[test] fn case_{n}() {{ {} }}\n", hold("\"test\""))).collect();
    folder.write("shop/Cargo.toml", "[workspace]\n[package]\nname = 'shop'\nversion = '1.0.0'\nedition = '2024'\n");
    folder.write("shop/build.rs", format!("fn main() {{ {} }}", hold("std::env::var(\"PROFILE\").unwrap()")));
    folder.write("shop/src/main.rs", format!("fn main() {{ print!(\"committed\") }}\n{tests}{more_code}"));
    let commit = "git -c user.name=test -c user.email=test@localhost commit -qm Start";
    shell(folder, &format!("cd shop; cargo generate-lockfile -q; git init -qb main; git add .; {commit}"));
    folder.write("shop/src/main.rs", "This edit was never committed.");
    // The folder's own path has a space, and parameters are split at spaces.
    let home = std::env::var("HOME").unwrap();
    let url = folder.path("shop").display().to_string().replace(' ', "%20");
    format!("repository=file://{url} program=shop home={home} out=out shards={SHARDS}")
}

fn logged(folder: &Folder, verdict: &str) -> Vec<String> {
    let logs: String = (1..=SHARDS).map(|shard| folder.text(&format!("out/logs/shard-{shard}.log"))).collect();
    let lines = logs.lines().filter(|line| line.trim_start().starts_with(verdict));
    let mut names: Vec<_> = lines.map(|line| line.rsplit(' ').next().unwrap().to_owned()).collect();
    names.sort();
    names
}

#[test]
#[ignore = "needs git and cargo-nextest"]
fn a_commit_is_built_tested_and_packaged_after_a_builder_and_a_shard_die() {
    let folder = Folder::new();
    let mut run = folder.start(&example("build"), &commit_project(&folder, ""));
    folder.release("debug");
    run.until_held("release", 1);
    let builder = run.engine("release/cargo", 1);
    run.lose(&builder);
    folder.release("release");
    run.until_held("test", 1);
    let shard = run.engine("tests[1]/test", 1);
    run.lose(&shard);
    folder.release("test");
    run.succeeds();

    assert_eq!((folder.tally("release"), folder.tally("debug")), (2, 1), "a lost shard must not redo a build");
    assert_eq!(logged(&folder, "PASS"), Vec::from_iter((0..TESTS).map(|n| format!("case_{n}"))));
    let said = shell(&folder, "cd out; sha256sum --check --quiet SHA256SUMS; tar -xzf shop.tar.gz; shop/bin/shop");
    assert_eq!(said, "committed");
}

#[test]
#[ignore = "needs git and cargo-nextest"]
fn a_failed_test_keeps_every_log_and_gives_no_package() {
    let folder = Folder::new();
    ["debug", "release", "test"].into_iter().for_each(|name| folder.release(name));
    let words = commit_project(&folder, "#[test] fn broken() { panic!() }");
    folder.start(&example("build"), &words).ends("failed").assert_says("tests failed in 1 of 3 shards");
    assert_eq!(logged(&folder, "PASS").len(), TESTS);
    assert!(logged(&folder, "FAIL").contains(&"broken".into()));
    assert!(!folder.has("out/shop.tar.gz") && !folder.has("out/SHA256SUMS"));
}

#[test]
#[ignore = "needs git and git-lfs"]
fn a_checkout_has_its_submodules_and_large_files_or_fails() {
    let folder = Folder::new();
    let (logo, icon) = (folder.input("app/logo.png", 200_000), folder.input("library/icon.png", 1000));
    shell(
        &folder,
        r#"exec 2>&1; export HOME="$PWD"
        commit() { git lfs install --local; git lfs track '*.png'; git add .; git -c user.name=a -c user.email=a@b commit -m a; }
        cd library; git init; commit; cd ../app; git init; git config -f .lfsconfig lfs.fetchexclude '*'
        git -c protocol.file.allow=always submodule add ../library; commit"#,
    );
    let example = example("build");
    let checkout = &example[..example.find("\n}").unwrap()];
    let url = folder.path("app").display().to_string().replace(' ', "%20");
    let main =
        |out| format!("\n}}\ntreatment main() {{ checkout(\"file://{url}\", \"HEAD\") | write_files(\"{out}\") }}");
    // Git takes a submodule from a local path only if it is told to.
    let allowed = checkout.replace("env: {", r#"env: { GIT_ALLOW_PROTOCOL: "file","#);
    folder.run(&(allowed.clone() + &main("out")), "");
    assert!(folder.read("out/logo.png") == logo && folder.read("out/library/icon.png") == icon);
    assert!(!folder.has("out/.git") && !folder.has("out/library/.git"));

    folder.start(&(checkout.to_owned() + &main("partial")), "").ends("failed");
    shell(&folder, "rm -r library/.git/lfs/objects");
    folder.start(&(allowed + &main("partial")), "").ends("failed");
    assert!(!folder.has("partial"));
}
