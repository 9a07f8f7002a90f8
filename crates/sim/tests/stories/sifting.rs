//! Many items that each take their own files from one stream.

use crate::story;
use clap::ValueEnum;
use offshoot_core::Limits;
use offshoot_fleet::looks;
use offshoot_sim::Hazard;

/// One file or two from each build, which differ between attempts.
const BUILT: &str = r#"let built = range(9) | each(n => {
    let data = exec(["build-{n}", "prelude={40 + n % 3 * 300}", "differs_from=20"]) on workers
    data | chunks(500) | under("{n % 4}/{n}")
}, width: 3)"#;
const LISTED: &str =
    r#"let built = range(12) | each(n => random_bytes(n * 40, seed: n) | file("{n % 4}/{n}/0"), width: 3)"#;

fn packing(files: &str, condition: &str, width: usize) -> String {
    format!(
        r#"let workers = pool(size: 3)
        {files}
        range(4) | each(n => {{
            let mine = built | filter(f => {condition})
            mine | each(f => f.data) | exec(["pack-{{n}}"]) on workers
        }}, width: {width}) | write("data")"#
    )
}

fn weather(program: &str) {
    let seeds = 12;
    let story = story(program).with(|it| it.settings.limits.buffer_bytes = it.settings.limits.buffer_bytes.max(20_000));
    story.weathers(Hazard::value_variants(), seeds);
    story.weathers(&[Hazard::Kill, Hazard::Wave, Hazard::Vanish], seeds);
}

#[test]
fn files_are_dealt_out_by_a_key_while_faults_hit() {
    weather(&packing(BUILT, r#"parent(parent(f.path)) == "{n}""#, 2));
}

#[test]
fn or_by_any_other_condition() {
    weather(&packing(BUILT, r#"starts_with(f.path, "{n}/")"#, 4));
}

#[test]
fn or_by_a_key_and_more() {
    weather(&packing(LISTED, r#"n == to_int(parent(parent(f.path))) && !ends_with(f.path, "5/0")"#, 2));
}

#[test]
fn keys_that_differ_between_items_share_no_index() {
    weather(&packing(LISTED, r#"(to_int(parent(parent(f.path))) + n) % 3 == 0"#, 3));
}

#[test]
fn an_item_that_holds_files_is_taken_whole() {
    weather(&format!(
        r#"let workers = pool(size: 3)
        {BUILT}
        let batched = built | batches(2) | enumerate()
        range(3) | each(n => batched | filter(b => b.index % 3 == n) | each(b => b.item) | write_files("out-{{n}}"), width: 2)"#
    ));
}

#[test]
fn the_work_for_a_file_does_not_grow_with_the_filters() {
    let [few, many] = [50, 200].map(|packs| {
        let program = format!(
            r#"let workers = pool(size: 4)
            let built = range({packs} * 2) | each(n => {{
                exec(["build-{{n}}", "prelude=10", "differs_from=0"]) on workers | file("{{n % {packs}}}/{{n}}")
            }}, width: 4)
            range({packs}) | each(n => {{
                let mine = built | filter(f => parent(f.path) == "{{n}}")
                mine | each(f => f.data) | exec(["pack-{{n}}"]) on workers
            }}, width: 4) | write("data")"#
        );
        let work = std::cell::Cell::new(0);
        story(&program).with(|it| it.settings.limits = Limits::new(1 << 30, 1 << 30)).tell_once(|run| {
            let before = looks()[1];
            run.finish();
            work.set(looks()[1] - before);
        });
        work.get() as f64 / f64::from(packs)
    });
    assert!(many <= few * 1.3, "{few} looks at readers for each filter became {many}");
}

#[test]
fn a_file_is_read_back_from_the_spool_only_for_the_filter_that_takes_it() {
    let program = r#"let workers = pool(size: 4)
        let built = range(800) | each(n => {
            exec(["build-{n}", "prelude=200", "differs_from=0"]) on workers | file("{n % 100}/{n}")
        }, width: 4)
        range(100) | each(n => {
            let mine = built | filter(f => parent(f.path) == "{n}")
            mine | each(f => f.data) | exec(["pack-{n}"]) on workers
        }, width: 4) | write("data")"#;
    let small = Limits { buffer_bytes: 128 << 10, page_bytes: 8 << 10, ..Limits::new(1 << 30, 1 << 30) };
    story(program).with(move |it| it.settings.limits = small.clone()).tell_once(|run| {
        run.finish();

        // A file has three pieces.
        assert!((800..800 * 3 * 2).contains(&run.count("pieces read back")), "{}", run.count("pieces read back"));
    });
}
