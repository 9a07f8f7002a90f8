//! `each` with `after`: a graph of items that is known only at run time.

use crate::support::*;
use rustix::process::Signal;

/// `app` is listed first, and `docs` rests on nothing.
const DIAMOND: &str = "app ui db\nui base\ndb base\nbase\ndocs\n";
const ALL: [&str; 5] = ["base", "ui", "db", "app", "docs"];

/// Each build lists the checksums of what it was given, and adds noise, so that no two attempts are alike. It first runs
/// `before`, and its package's source.
fn start<'f>(folder: &'f Folder, graph: &str, before: &str, options: [&str; 2], words: &str) -> Run<'f> {
    let [of_command, of_each] = options;
    folder.write("graph", graph);
    let program = format!(
        r#"treatment main() {{
            let listed = sh('''cat graph''', files: read_files("graph")) | lines() | map(line => words(line))
            let built = listed | each((package, needed) => {{
                let name = package[0]
                let build = sh('''
                    tally $NAME > /dev/null; {before}
                    if [ -e $NAME.sh ]; then . ./$NAME.sh; fi
                    mkdir -p out; (cd out; ls | xargs -r cksum) > given
                    mv given out/$NAME.given; head -c 300000 /dev/urandom > out/$NAME
                ''', files: concat(needed, read_files("{{name}}.sh", optional: true)), env: {{ NAME: name }},
                    keep: ["out/{{name}}", "out/{{name}}.given"]{of_command}) on pool(size: 3)
                build.files | write_files("saved/{{name}}")
                build
            }}, label: p => p[0], after: p => slice(p, 1, len(p)), width: 3{of_each})
            built.files | map(file => file.path) | filter(path => !ends_with(path, ".given")) | unlines() | write("order")
        }}"#
    );
    folder.write("main.flow", program);
    folder.start_file("main.flow", words)
}

fn builds(folder: &Folder) -> [usize; 5] {
    ALL.map(|name| folder.tally(name))
}

/// Each package was given the saved products of its own dependencies, and no others.
fn assert_one_build(folder: &Folder) {
    assert_eq!(folder.text("order"), ALL.map(|name| format!("out/{name}\n")).concat());
    for line in DIAMOND.lines() {
        let (name, mut needs) = (line.split(' ').next().unwrap(), Vec::from_iter(line.split(' ').skip(1)));
        needs.sort_unstable();
        let sums = needs.iter().map(|it| {
            let script = format!("cd saved/{it}/out; cksum {it} {it}.given");
            String::from_utf8(folder.command("sh").args(["-c", &script]).output().unwrap().stdout).unwrap()
        });
        assert_eq!(folder.text(&format!("saved/{name}/out/{name}.given")), sums.collect::<String>(), "{name}");
    }
}

#[test]
fn each_package_is_built_once_from_its_own_dependencies() {
    for words in ["", "--single", "--relay", "--capacity 1"] {
        let folder = Folder::new();
        start(&folder, DIAMOND, "", ["", ""], words).succeeds();
        assert_one_build(&folder);
        assert_eq!(builds(&folder), [1; 5]);
    }
}

#[test]
fn a_package_waits_for_nothing_but_its_dependencies() {
    let folder = Folder::new();
    // `slow` comes first and is on the first level, but ends only after the whole chain has.
    let before = "case $NAME in slow) hold last;; c) release last;; esac";
    start(&folder, "slow\na\nb a\nc b\n", before, ["", ""], "").succeeds();
    assert_eq!(folder.text("order"), "out/slow\nout/a\nout/b\nout/c\n");
}

#[test]
fn a_graph_that_makes_no_sense_fails_before_anything_is_built() {
    let cases = [
        ("docs\napp ui\nui db\ndb ui\n", r#"items wait for one another: "ui" after "db" after "ui""#),
        ("docs\napp iu\nui\n", r#""app" comes after "iu", but no item has that label"#),
        ("docs\nui\nui\n", r#"two items have the label "ui""#),
    ];
    for (graph, message) in cases {
        let folder = Folder::new();
        start(&folder, graph, "", ["", ""], "").ends("failed").assert_says(message).assert_says("built/order");
        assert_eq!(builds(&folder), [0; 5]);
    }
}

#[test]
fn keeping_going_skips_only_what_rests_on_a_failure_and_resume_builds_only_that() {
    for (of_each, words) in [(", keep_going: true", ""), ("", "--keep-going")] {
        let folder = Folder::new();
        let before = "[ $NAME != ui ] || [ $(tally tries) -gt 1 ]";
        let ended = start(&folder, DIAMOND, before, ["", of_each], words).ends("failed");
        assert_eq!(builds(&folder), [1, 1, 1, 0, 1]);
        assert_eq!(
            ["base", "db", "docs", "ui"].map(|it| folder.has(&format!("saved/{it}/out/{it}"))),
            [true, true, true, false]
        );

        folder.resume(&ended.state, "").succeeds();
        assert_eq!(builds(&folder), [1, 2, 1, 1, 1]);
        assert_one_build(&folder);
    }
}

#[test]
fn a_try_hears_of_each_failure_once_and_of_none_that_was_skipped() {
    let body = r#"
        let all = try {
            items(["a", "b:a", "c", "d:c", "e", "f:e"]) | map(it => split(it, ":")) | each(it => {
                let built = sh('''[ $NAME != a -a $NAME != e ] && echo $NAME > $NAME''', env: { NAME: it[0] }, keep: [it[0]])
                (files: built.files, name: it[0]) } on engine(), label: it => it[0], after: it => slice(it, 1, 2), width: 2)
        }
        let cycle = try { range(1) | each(n => bytes("") | file("a"), label: n => "a", after: n => ["a"]) }
        "{len(all.failures)} {cycle.failures[0].message}" | bytes() | stdout()"#;
    assert_eq!(printed(body), r#"2 items wait for one another: "a" after "a""#);
}

#[test]
fn a_cache_builds_only_what_has_changed() {
    let folder = Folder::new();
    let build = || start(&folder, DIAMOND, "", [", cache: true", ""], "").succeeds();
    build();
    assert_eq!(build().events.distinct_engines(), 0);
    assert_eq!(builds(&folder), [1; 5]);
    folder.write("db.sh", "true");
    build();
    assert_eq!(builds(&folder), [1, 1, 2, 2, 1]);
    assert_one_build(&folder);
}

#[test]
fn every_package_rests_on_one_build_when_all_engines_are_killed() {
    let folder = Folder::new();
    let mut run = start(&folder, DIAMOND, "case $NAME in ui | app) hold $NAME-go;; esac", ["", ""], "");
    for name in ["ui-go", "app-go"] {
        run.until_held(name, 1);
        let lost = run.events().lost();
        let mut alive = run.events().started();
        alive.retain(|engine| engine.depth > 0 && !lost.contains(&engine.engine));
        alive.iter().for_each(|engine| _ = folder.try_signal(engine.pid, Signal::KILL));
        folder.release(name);
    }
    assert!(!run.succeeds().events.lost().is_empty());
    assert_one_build(&folder);
}

#[test]
fn packages_that_were_saved_are_not_built_again_after_the_root_dies() {
    let folder = Folder::new();
    let mut run = start(&folder, DIAMOND, "if [ $NAME = app ]; then hold go; else sleep 0.3; fi", ["", ""], "");
    run.until_held("go", 1);
    wait_until("the others are saved", || {
        ["base", "ui", "db", "docs"].iter().all(|it| folder.has(&format!("saved/{it}/out/{it}")))
    });
    let (state, _) = run.crash();
    folder.release("go");
    folder.resume(&state, "").succeeds();

    assert_eq!(builds(&folder), [1, 1, 1, 2, 1]);
    assert_one_build(&folder);
}

#[test]
fn thousands_of_items_fit_in_the_least_memory() {
    let folder = Folder::new();
    let body = r#"
        range(3000) | each((n, earlier) => {
            let sums = earlier | each(file => file.data | text() | to_int())
            "{sums | fold(1, (all, one) => (all + one) % 1000003)}" | bytes() | file("{n}")
        }, label: n => "{n}", after: n => if n == 0 { [] } else { ["{n / 2}", "{n - 1}"] }, width: 8)
            | skip(2999) | each(file => file.data) | stdout()"#;
    let ended = folder.start_body(body, "--memory 64MiB").succeeds();
    let mut sums = vec![1, 2, 3];
    (3..3000).for_each(|n| sums.push((1 + sums[n / 2] + sums[n - 1]) % 1_000_003));
    assert_eq!(ended.text(), sums[2999].to_string());
    ended.assert_kept_to(64);
}

/// The last two items are held until both have started.
#[test]
fn a_large_graph_keeps_its_width_to_the_end() {
    let folder = Folder::new();
    let body = r#"
        range(12000) | each((n, earlier) => {
            let own = "{n}\n" | bytes() | file("{n}")
            if n < 11998 { own } else { sh("hold last$N; cat * > seen", env: { N: "{n}" }, files: earlier, keep: ["seen"]).files }
        }, label: n => "{n}", after: n => if n == 0 { [] } else { ["{n / 2 + n % 2 - 1}"] }, width: 8)
            | skip(11998) | each(file => file.data) | stdout()"#;
    let mut run = folder.start_body(body, "--memory 64MiB");
    run.until("both run at once", |events| events.of("command_started").len() == 2);
    ["last11998", "last11999"].into_iter().for_each(|name| folder.release(name));
    let ended = run.succeeds();
    assert_eq!(ended.text(), "5998\n5999\n");
    ended.assert_kept_to(64);
}
