//! Input that is huge, deep or mangled gets a program or a message, on an ordinary thread's stack.

use crate::{assert_formats, build, build_with, cases, files_in, registry};
use offshoot_graph::Function;
use offshoot_lang::{bind_arguments, compile, limits, render};

fn numbered(count: usize, line: impl Fn(usize, usize) -> String) -> String {
    (1..=count).map(|n| line(n, n - 1) + "\n").collect()
}

fn in_main(body: &str) -> String {
    format!("treatment main(x0: Int) {{\n{body}\n}}")
}

fn nest(open: &str, inner: &str, close: &str, depth: usize) -> String {
    format!("{}{inner}{}", open.repeat(depth), close.repeat(depth))
}

const NESTINGS: [(&str, &str); 9] = [
    ("(", ")"),
    ("{ ", " }"),
    ("-", ""),
    ("", " + 1"),
    ("len(\"{", "}\")"),
    ("if true { 1 } else if true { ", " } else { 2 }"),
    ("{ let y = ", "\ny } on engine()"),
    ("range(2) | each(i => ", ") | count()"),
    ("range(", ") | count()"),
];

#[test]
fn nesting_works_up_to_its_limit_and_is_refused_past_it() {
    for (open, close) in NESTINGS {
        let at = |depth| build(&in_main(&nest(open, "1", close, depth)));
        let refused = (1..).find(|&depth| at(depth).is_err()).unwrap();
        assert!(refused > limits::NESTING_MAX / 4, "{open}{close} fails at {refused}");
        render::dot(&at(refused - 1).unwrap());
        for depth in [refused, 20_000] {
            let errors = at(depth).unwrap_err().to_string();
            assert!(errors.contains("levels deep"), "{open}{close}: {errors}");
        }
    }
}

#[test]
fn growth_without_end_is_refused() {
    let doubling = |pair: &str| numbered(60, |n, m| format!("let x{n} = {}", pair.replace('X', &format!("x{m}"))));
    let fanning = numbered(30, |n, m| format!("treatment f{m}<T>(x: T) {{ f{n}({{ a: x }})\nf{n}({{ b: x }}) }}"));
    let refusals = [
        (in_main(&doubling("{ a: X, b: X }")), "type is too large"),
        (in_main(&doubling("(a: X, b: X)")), "type is too large"),
        (in_main(&format!("range(1) | map(i => {{\n{}x60 }})", doubling("X + X"))), "expression is too large"),
        (in_main(&format!("range(1) | map(i => \"\"{})", " | trim()".repeat(9_000))), "expression is too large"),
        (numbered(60, |n, m| format!("type T{n} = {{ a: T{m}, b: T{m} }}")) + "type T0 = Int", "type is too large"),
        (numbered(9_000, |n, m| format!("type T{m} = T{n}")), "in terms of one another"),
        (fanning + "treatment f30<T>(x: T) {}" + &in_main("f0(1)"), "sets of types"),
        (in_main(&format!("{{ {} }}", numbered(300, |n, _| format!("a{n}: 1,")))), "more than 256 parts"),
        (in_main(&(0..90).fold("1".into(), |inner, n| format!("({inner}{})", " + 1".repeat(n)))), "levels deep"),
        (in_main(&numbered(9_000, |n, _| format!("unknown{n}"))), "stopped after 50 errors"),
        (in_main(&format!("[{}]", "a<b, ".repeat(50_000))), "stopped after 50 errors"),
        (in_main(&format!("[{}]", "1,".repeat(limits::WORK_MAX / 2))), "program is too large"),
        ("#".repeat(limits::SOURCE_BYTES_MAX + 1), "at most 2 MiB"),
    ];
    for (source, reason) in refusals {
        let errors = build(&source).unwrap_err().to_string();
        assert!(errors.contains(reason), "expected {reason}: {errors}");
    }
    let endless = compile("main.flow", &|_| Ok(b"use \"next/main.flow\"".to_vec()), &registry());
    assert!(endless.unwrap_err().to_string().contains("at most 256 files"));
}

#[test]
fn other_encodings_are_named() {
    for (text, reason) in [
        (&b"\xff\xfet\0"[..], "UTF-16"),
        (b"\n# caf\xe9\n", "line 2 isn't UTF-8"),
        (b"# a\rtreatment main() {}\r", "CR alone"),
    ] {
        assert!(build_with(&[("main.flow", text)], &registry()).unwrap_err().to_string().contains(reason));
    }
}

#[test]
fn long_programs_compile() {
    const LINES: usize = 10_000;
    let calls =
        numbered(LINES, |n, m| format!("treatment f{m}() {{ f{n}() }}")) + &format!("treatment f{LINES}() {{}}");
    let programs = [
        (in_main(&numbered(LINES, |n, m| format!("let x{n} = range(x{m} + x0) | count() on engine()"))), 2 * LINES + 1),
        (in_main(&format!("stdin()\n{}", numbered(LINES, |n, _| format!("| xor({n})")))), 1),
        (in_main(&format!("\"\"\n{}", numbered(LINES, |_, _| "| trim()".into()))), 1),
        (calls + &in_main("f0()"), LINES + 2),
    ];
    for (source, graphs) in programs {
        let program = build(&source).unwrap();
        assert_eq!(program.graphs.len(), graphs);
        assert!(render::mermaid(&program).starts_with("flowchart"));
    }
}

/// `build` asserts that each result is fit to run, and `bind_arguments` evaluates expressions, which must not panic.
#[test]
fn mangled_programs_give_a_sound_program_or_a_message() {
    let files = files_in("tests/language/cases", "txt");
    let sources = files.iter().flat_map(|(_, text)| cases(text)).map(|[_, input, ..]| input);
    let split = |source| str::split_inclusive(source, |c: char| !c.is_alphanumeric()).flat_map(last_apart).collect();
    let sources: Vec<Vec<&str>> = sources.map(split).collect();
    let rounds = rounds();
    let mut compiled = 0;
    for seed in 0..rounds {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut pieces = random.choice(&sources).unwrap().clone();
        for _ in 0..random.usize(1..3) {
            let donor = if random.bool() { &pieces } else { random.choice(&sources).unwrap() };
            let stray = ["é", "\r", "\u{0}", "'''", "[]", "none", "\t"];
            let donor = if random.u8(..20) == 0 { &stray[..] } else { donor };
            let piece = *random.choice(donor).unwrap();
            let at = random.usize(..pieces.len());
            pieces.splice(at..at + random.usize(..2), (random.u8(..4) > 0).then_some(piece));
        }
        let source = pieces.concat();
        assert_formats(&source);
        if let Ok(program) = build(&source) {
            _ = bind_arguments(&program, &[]);
            compiled += 1;
        }
    }
    assert!(compiled > rounds / 50, "only {compiled} reached the end of the compiler");
}

fn last_apart(piece: &str) -> impl Iterator<Item = &str> {
    let word = piece.trim_end_matches(|c: char| !c.is_alphanumeric());
    [word, &piece[word.len()..]].into_iter().filter(|part| !part.is_empty())
}

/// The evaluator trusts types and panics on a wrong one, so this fails if the checker lets one through.
#[test]
fn random_expressions_that_are_accepted_can_be_evaluated() {
    let (registry, rounds, mut accepted) = (registry(), rounds(), 0);
    for seed in 0..rounds {
        let expr = random_expression(&mut fastrand::Rng::with_seed(seed), 3);
        let source = format!("treatment main(b: Byte = 7, result: Int = len([{expr}])) {{}}");
        if let Ok(program) = build_with(&[("main.flow", source.as_bytes())], &registry) {
            let outcome = std::panic::catch_unwind(|| bind_arguments(&program, &[]));
            assert!(outcome.is_ok(), "{expr}");
            accepted += 1;
        }
    }
    assert!(accepted > rounds / 10, "only {accepted} were accepted");
}

/// Written with no regard for types.
fn random_expression(random: &mut fastrand::Rng, depth: usize) -> String {
    const LEAVES: [&str; 13] =
        ["0", "2", "b", "1.5", "true", "\"a\"", "3s", "[]", "[1]", "none", "[:]", "[][0]", "some(1)"];
    const FORMS: [&str; 21] = [
        "(X + X)",
        "(X - X)",
        "(X * X)",
        "(X / X)",
        "(X % X)",
        "(X == X)",
        "(X < X)",
        "(X && X)",
        "(X ?? X)",
        "-X",
        "!X",
        "[X, X]",
        "[X: X]",
        "X[X]",
        "{ a: X }",
        "X.a",
        "\"{X}\"",
        "if true { X } else { X }",
        "if false { X } else { X }",
        "{ let y: Option<Float> = X; y }",
        "{ let y: List<Float> = X; y }",
    ];
    let form = match random.u8(..8) {
        pick if pick < 2 || depth == 0 => return random.choice(LEAVES).unwrap().into(),
        2..5 => random.choice(FORMS).unwrap().into(),
        _ => {
            let function = random.choice(Function::ALL).unwrap();
            let parameters = function.signatures()[0].split(" -> ").next().unwrap().split('{').next().unwrap();
            format!("{}({})", function.name(), vec!["X"; parameters.matches(':').count()].join(", "))
        }
    };
    let mut parts = form.split('X');
    let first = parts.next().unwrap().to_string();
    parts.fold(first, |text, part| text + &random_expression(random, depth - 1) + part)
}

fn rounds() -> u64 {
    std::env::var("RANDOM_ROUNDS").map_or(5_000, |rounds| rounds.parse().unwrap())
}
