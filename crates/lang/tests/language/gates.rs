//! Which programs the rule for `once` lets through. `checks/gates` runs random ones.

use offshoot_treatment::Registry;

const HEAD: &str = r#"
treatment ship() { exec(["ship"], once: true) }
treatment fed(data: Stream<Byte>) { data | exec(["ship"], once: true) }
treatment build() -> Stream<Byte> { exec(["build"]) }
treatment unchecked() -> Stream<Byte> { random_bytes(9) }
treatment plain(checks: Int) { exec(["deploy"], after: [checks]) }
treatment own(after: Int, beside: Int) { exec(["ship", "{after + beside}"], once: true) }
treatment turn(a: Stream<Byte>, b: Stream<Byte>, c: Stream<Byte>, left: Int) -> Stream<Byte> {
    if left == 0 { a } else { turn(b, c, a, left - 1) }
}
treatment shift(a: Bool, b: Bool, c: Bool, d: Bool, left: Int) {
    if left == 0 { if a { exec(["test"]) }; if !b { ship() } } else { shift(c, b, d, d, left - 1) }
}
"#;

fn errors(body: &str) -> String {
    let mut registry = Registry::default();
    offshoot_builtins::register(&mut registry);
    offshoot_storage::register(&mut registry, offshoot_storage::Store::detached());
    let text = format!("{HEAD}treatment main(n: Int, name: Option<String>) {{\n{body}\n}}");
    let compiled = offshoot_lang::compile("main.flow", &|_| Ok(text.clone().into()), &registry);
    compiled.err().map(|errors| errors.to_string()).unwrap_or_default()
}

#[test]
fn a_check_that_could_fail_after_the_start_is_refused() {
    for body in [
        r#"exec(["test"]); ship()"#,
        r#"ship(); ship()"#,
        r#"n > 0 || fail("no"); ship()"#,
        r#"approval("go"); ship()"#,
        r#"build() | fed()"#,
        r#"build() | lines() | each(line => ship())"#,
        r#"unchecked() | parse_json<Int>() | each(it => ship())"#,
        r#"let t = exec(["test"]); concat(bytes("x"), bytes("{t.status}")) | fed()"#,
        r#"let t = exec(["test"]); exec(["ship"], once: true, pipes: (a: bytes("x"), b: bytes("{t.status}")))"#,
        r#"let t = exec(["test"]); ship(after: [range(n) | each(i => t.status) | count()])"#,
        r#"let t = exec(["test"]); ship(after: [bytes("{t.status}") | take(n) | count()])"#,
        r#"let t = build(); ship(after: [turn(t, t, bytes(""), n) | count()])"#,
        r#"let made = exec(["build"], emit: ["*"], emit_when: "named"); made.files | each(f => ship())"#,
        r#"let score = unchecked() | text() | to_float(); ship()"#,
        r#"let rows = unchecked() | parse_json<Int>(); rows | count(); ship(after: [rows | first()])"#,
        // A command may have a question to ask before `stdin()` gives anything.
        r#"let t = exec(["test"]); concat(bytes("{t.status}"), stdin()) | fed()"#,
        r#"let given = stdin(); (if given | sha256() == "0" { given } else { fail("it differs") }) | fed()"#,
        // In a `try`, a failed command gives its files, and a built-in reads on.
        r#"let t = try { exec(["build"], keep: ["*"]).files | each(f => ship()) }; if t.ok {}"#,
        r#"let t = try { ship(after: [unchecked() | parse_json<Int>() | first()]) }; if t.ok {}"#,
        r#"let t = exec(["test"]); ship(after: [matrix(a: [1], b: words(name ?? "")) | each(i => t.status) | count()])"#,
        // A caught failure doesn't wait for the rest of what its `try` reads.
        r#"let b = build(); let t = try { concat(build(), b) }; if t.ok {}; exec(["ship"], files: t.value | file("a"), once: true)"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if !t.ok { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if t.ok == false { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if t.ok == true {} else { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if len(t.failures) > 0 { ship() }"#,
        r#"let b = build(); let t = try { b | gunzip() | count() }; if t.ok || n > 0 { ship() }"#,
        r#"let b = build(); let t = try { if n > 0 { fail("no") } else { b | count() }; b | count() }; ship(after: [t.failures])"#,
        r#"shift(false, false, false, true, 2)"#,
        // `beside` excuses no other call, and nothing that follows what it names.
        r#"let lint = exec(["lint"]); let first = ship(beside: [lint]); ship(after: [first])"#,
        r#"let up = exec(["up"], once: true); exec(["test"], after: [up]); ship(beside: [up])"#,
    ] {
        assert!(errors(body).contains("`once` command could start"), "{body}\n{}", errors(body));
    }
}

#[test]
fn a_check_before_it_behind_it_or_beside_it_is_accepted() {
    for body in [
        r#"ship(after: [exec(["test"])]) on engine()"#,
        r#"let done = exec(["ship"], once: true); exec(["smoke"], after: [done]); done | parse_json<Int>() | count()"#,
        r#"if n == 0 { ship() } else { exec(["test"]) }"#,
        r#"if n == 0 { ship() }; if n != 0 { exec(["test"]) }"#,
        r#"let made = build(); made | fed(after: [made])"#,
        r#"let made = build(); made | fed(beside: [made])"#,
        r#"let made = exec(["build"], keep: ["*"]); made.files | each(f => ship())"#,
        r#"let t = exec(["test"]); bytes("{t.status}") | lines() | unlines() | fed()"#,
        r#"build() | lines() | sort_by(it => it) | each(line => ship())"#,
        r#"range(n) | each(i => ship(after: [exec(["test"])]), width: 4)"#,
        r#"let t = exec(["test"]); ship(after: [items(["a", "b"]) | each(i => t.status) | count()])"#,
        r#"ship(after: [unchecked() | parse_json<Int>() | skip(1) | first()])"#,
        r#"ship(after: [range(9) | each(i => exec(["probe"]).status, stop_early: true) | first()])"#,
        r#"let t = try { exec(["test"]) }; ship(after: [(n > 0 || fail("no")) && (t.ok || fail("red"))])"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if t.ok { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if t.ok == true { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if t.ok == false {} else { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if len(t.failures) > 0 {} else { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if n > 0 && t.ok { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; if !t.ok || n > 0 {} else { ship() }"#,
        r#"let b = build(); let t = try { b | exec(["test"]) }; ship(after: [t.ok || fail("red")])"#,
        r#"let b = exec(["build"], keep: ["*"]); let t = try { exec(["test"], files: b.files) }; ship(after: [t.failures])"#,
        r#"let eu = ship(); ship(beside: [eu])"#,
        r#"let done = exec(["ship"], once: true); exec(["lint"], beside: [done])"#,
        r#"let text = unchecked() | text(); let score = to_int(text); ship(beside: [score])"#,
        r#"own(after: 1, beside: 2)"#,
        r#"let t = exec(["test"]); ship(after: [matrix(a: [1, n], b: ["x"]) | each(i => t.status) | count()])"#,
        r#"let t = exec(["test"]); stdin() | fed(after: [t])"#,
        r#"let rows = unchecked() | parse_json<Int>(); rows | each(it => ship(after: [rows | count()]))"#,
        r#"let t = try { exec(["ship"], files: exec(["build"], keep: ["*"]).files, once: true) }; if t.ok {}"#,
        // The compiler writes what looks like a test in these.
        r#"let known = name ?? (unchecked() | text()); ship()"#,
        r#"let half = (unchecked() | count()) * 0.5; ship()"#,
        r#"let made = steps((a: ["a"], b: ["b"]), keep: ["*"]) on engine(); exec(["ship"], files: made.files, once: true)"#,
        r#"let env = { A: unchecked() | text() } + { A: name }; ship()"#,
    ] {
        assert_eq!(errors(body), "", "{body}");
    }
}

#[test]
fn an_after_passes_over_no_check_of_the_block_that_it_takes_a_result_of() {
    const LINT: &str = r#"let ci = { exec(["lint"]); (test: exec(["test"]).status, version: 3) }"#;
    let of = |body: &str| errors(&format!("{LINT}\n{body}").replace("GO(", r#"exec(["deploy"], "#));
    for body in [
        "GO(after: [ci.test])",
        r#"let summary = "gave {ci.test}"; GO(after: [summary]) on engine()"#,
        "plain(ci.test)",
        r#"let checks = range(2) | each(i => { i > n || fail("no"); i }) | count(); GO(after: [checks])"#,
        r#"GO(after: [{ let score = unchecked() | text() | to_int(); 1 }])"#,
        r#"GO(after: [{ unchecked() | parse_json<Int>() | count(); 1 }])"#,
        r#"GO(after: [{ exec(["serve"], live: true) | exec(["watch"]); 1 }])"#,
        r#"GO(after: [{ range(9) | each(i => exec(["probe"]).status, stop_early: true) | first(); 1 }])"#,
    ] {
        assert!(of(body).contains("`after` passes over a check"), "{body}\n{}", of(body));
    }
    for body in [
        "GO(after: [ci])",
        "GO(after: [ci.test], beside: [ci])",
        "plain(ci.test, after: [ci])",
        r#"GO(after: [exec(["other"])])"#,
        r#"let server = exec(["serve"]); GO(after: [server | lines() | first()])"#,
        r#"let all = range(n) | each(i => (files: exec(["cc"], keep: ["*"]).files, i: i))
        GO(files: all.files, after: [all.i | count()]) on engine()"#,
    ] {
        assert_eq!(of(body), "", "{body}");
    }
    let listed = r#"let test = exec(["test"]); let checks = { ci; test }; GO(after: [checks])"#;
    assert!(of(listed).contains("does nothing"), "{}", of(listed));
}

#[test]
fn a_long_chain_of_afters_is_not_too_large() {
    let steps = String::from_iter((1..4000).map(|n| format!("let a{n} = exec([\"x\"], after: [a{}])\n", n - 1)));
    assert_eq!(errors(&format!("let a0 = exec([\"x\"])\n{steps}")), "");
}

#[test]
fn beside_names_a_let_with_steps() {
    for body in [r#"ship(beside: [exec(["lint"])])"#, "ship(beside: [n])", "let m = n; ship(beside: [m])"] {
        assert!(errors(body).contains("`beside` takes the name of a `let`"), "{body}\n{}", errors(body));
    }
}
