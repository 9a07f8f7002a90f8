//! Program text in, engines by kind out.

use offshoot_treatment::{Builtin, Role};

const MIB: u64 = 1 << 20;

/// Every source file has `size` bytes. `main` gets `x` for any `source` and `out`.
#[track_caller]
fn check(text: &str, arguments: &[&str], size: Option<u64>, expected: &str) {
    let mut registry = offshoot_treatment::Registry::default();
    offshoot_builtins::register(&mut registry);
    let any = registry.get("xor").unwrap().clone();
    registry.add(Builtin { signature: "read(path: String) -> Stream<Byte>", role: Role::Source, ..any.clone() });
    let signature = "write(data: Stream<Byte>, path: String) -> Block<Int>";
    registry.add(Builtin { signature, role: Role::Sink { live: false }, ..any });
    let program =
        offshoot_lang::compile("main.flow", &|_| Ok(text.into()), &registry).unwrap_or_else(|error| panic!("{error}"));
    let paths = program.parameters.iter().filter(|it| it.default.is_none()).map(|it| format!("{}=x", it.name));
    let arguments: Vec<_> = paths.chain(arguments.iter().map(|it| it.to_string())).collect();
    let arguments = offshoot_lang::bind_arguments(&program, &arguments).unwrap();
    let show = |((after, needs), count): (&(Vec<&str>, &offshoot_graph::Needs), &u32)| {
        let after = if after.is_empty() { String::new() } else { format!(" after {}", after.join(" and ")) };
        format!("{count} {}{after}", &needs.to_string()["engine".len()..])
    };
    let forecast = offshoot_fleet::forecast(&program, &arguments, &|_| size);
    let shown: Vec<_> = forecast.summary().iter().map(show).collect();
    assert_eq!(shown.join(", "), expected);
}

#[track_caller]
fn check_main(body: &str, expected: &str) {
    check(&format!("treatment main() {{\n{body}\n}}"), &[], Some(10 * MIB), expected);
}

#[test]
fn the_tree_is_as_wide_as_its_input_allows() {
    let tree = include_str!("../../../programs/tree.flow");
    let engines =
        |pairs, leaves| format!(r#"4 (), 4 (disk: 1073741824), {pairs} (os: "linux"), {leaves} (tags: ["gpu"])"#);
    check(tree, &[], Some(5000 * MIB), &engines(24, 48));
    check(tree, &[], None, &engines(24, 48));
    check(tree, &[], Some(65 * MIB), &engines(8, 12));
    check(tree, &[], Some(1), &engines(4, 4));
    check(tree, &[], Some(0), "4 (), 4 (disk: 1073741824)");
}

#[test]
fn known_values_decide_recursion_and_counts() {
    check(include_str!("../../../programs/nested.flow"), &["depth=8"], None, "8 ()");
    check(include_str!("../../../programs/relay.flow"), &[], None, "4 ()");
    check(include_str!("../../../programs/storm.flow"), &[], None, "300 ()");
    check(include_str!("../../../programs/live_cut.flow"), &[], None, "");
    check_main(
        r#"items(["a", "b", "a"]) | each(t => range(1) on engine(tags: [t]), width: 9)"#,
        r#"2 (tags: ["a"]), 1 (tags: ["b"])"#,
    );
    check_main("range(6) | each(n => if n % 2 == 0 { range(1) on engine() } else { range(1) }, width: 9)", "3 ()");
}

#[test]
fn items_on_one_engine_share_a_pool() {
    check_main("range(3) | each(a => range(3) | each(b => range(1) on pool(size: 4), width: 3), width: 3)", "4 ()");
    check_main(
        "range(3) | each(a => { range(3) | each(b => range(1) on pool(size: 2), width: 3) } on engine(), width: 3)",
        "9 ()",
    );
    check_main(
        "range(5) | each(a => { range(1) on engine(cpus: 1) } on pool(size: 8, slots: 2), width: 9)",
        "3 (), 5 (cpus: 1)",
    );
}

#[test]
fn sizes_survive_an_each() {
    check_main(
        r#"read("x") | chunks(1MiB) | each(c => c.data | xor(1)) | chunks(4MiB) | each(c => c.data | sha256() on engine(), width: 9)"#,
        "3 ()",
    );
}

#[test]
fn what_waits_for_a_command_to_end_is_needed_after_it() {
    let check = |rest: &str, expected: &str| {
        let build = r#"let build = exec(["make"], keep: ["*"]) on engine()"#;
        check_main(&format!("{build}\n{rest}"), &format!("1 (), {expected}"));
    };
    let after = "(cpus: 2) after build/exec";
    check(r#"{ exec(["test"]) on engine(cpus: 2) }"#, "1 (cpus: 2)");
    check(r#"build.stdout | exec(["test"]) on engine(cpus: 2)"#, "1 (cpus: 2)");
    check(r#"exec(["test"], files: build.files) on engine(cpus: 2)"#, &format!("1 {after}"));
    check(r#"{ exec(["test"], after: [build]) } on engine(cpus: 2)"#, &format!("1 {after}"));
    check(r#"if build.status == 0 { exec(["a"]) on engine(cpus: 2) } else { exec(["b"]) }"#, &format!("1 {after}"));
    check("range(build.stdout | lines() | count()) on engine(cpus: 2)", &format!("1 {after}"));
    check("build.files | each(f => f.data | sha256() on engine(cpus: 2), width: 4)", &format!("4 {after}"));
    check("{\nlet own = exec([\"fetch\"])\nexec([\"test\"], files: build.files)\n} on engine(cpus: 2)", "1 (cpus: 2)");
}

#[test]
fn an_unknown_count_is_taken_to_be_small() {
    check_main(r#"exec(["list"]) | lines() | each(l => range(1) on engine(), width: 200)"#, "8 ()");
}

#[test]
fn effort_and_counts_are_bounded() {
    let endless = "treatment f(n: Int) -> Stream<Int> {\n if n < 0 { range(0) } else { concat(f(n + 1) on engine(), f(n + 1)) }\n}\ntreatment main() { f(0) }";
    check(endless, &[], None, "2048 ()");
    check(include_str!("../../../programs/storm.flow"), &["count=1000000000"], None, "2048 ()");
}

#[test]
fn a_named_pool_counts_once_and_whole() {
    let twice = r#"treatment work(workers: Pool) { exec(["b"]) on workers }
        treatment main() {
            let workers = pool(size: 5, cpus: 2)
            exec(["a"]) on workers
            range(9) | each(n => work(workers), width: 2)
        }"#;
    check(twice, &[], None, "5 (cpus: 2)");
    let later = r#"let workers = pool(size: 3)
        let build = exec(["make"], keep: ["*"]) on engine(cpus: 8)
        let test = exec(["test"], files: build.files, keep: ["*"]) on workers
        exec(["pack"], files: test.files) on workers"#;
    check_main(later, "1 (cpus: 8), 3 () after build/exec");
}
