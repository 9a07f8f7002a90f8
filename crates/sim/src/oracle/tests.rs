use super::*;
use crate::generate::{Recipe, generate};
use crate::scenario::{Options, compile, compile_new};
use crate::script::{Process, Script};

#[test]
fn generated_programs_compile_and_write_something() {
    let mut silent = 0;
    for seed in 0..500 {
        let scenario =
            Scenario::new(seed, &Options::default(), None).unwrap_or_else(|failure| panic!("{}", failure.detail));
        let judgement = judge(&scenario, &History::new(), &BTreeMap::new(), false);
        silent +=
            u32::from(judgement.unwrap_or_else(|error| panic!("seed {seed}: {error}")).reference.outputs.is_empty());
        let real = generate(seed, &Recipe { real_commands: true, ..Recipe::default() });
        compile_new(&real.text).unwrap_or_else(|errors| panic!("seed {seed}: {errors}"));
    }
    assert!(silent < 25, "{silent} programs write nothing");
}

#[test]
fn a_program_that_a_lint_refuses_is_not_simulated() {
    let unheeded = r#"let t = try { exec(["a"]) }; t.stdout | write(out)"#;
    let program = |body: &str| format!("treatment main(dir: String, out: String) {{ {body} }}");
    assert!(compile(&program(unheeded)).is_ok());
    assert!(compile(&program(&format!("dir == out; {unheeded}"))).is_err());
}

/// Saves an unrepeatable command's output twice, and then tests it.
fn judge_build(history: &History, first: &[u8], second: &[u8]) -> Option<&'static str> {
    let text = r#"treatment main(dir: String, out: String) {
        let build = exec(["build", "prelude=40", "differs_from=30"])
        build | write("a")
        build | write("b")
        build | exec(["test"], repeatable: true)
    }"#;
    let scenario = Scenario { program: compile(text).unwrap(), ..Scenario::new(0, &Options::default(), None).unwrap() };
    let saved = [("a", first), ("b", second)].map(|(path, bytes)| (path, Saved { bytes, complete: true }));
    judge(&scenario, history, &saved.into(), true).unwrap().difference.map(|(summary, _)| summary)
}

#[test]
fn outputs_must_come_from_one_attempt_that_was_tested() {
    let build = |nonce| {
        let mut process =
            Process::start(Script::parse(&["build", "prelude=40", "differs_from=30"].map(Into::into)), nonce);
        process.exit();
        process.stdout
    };
    let passed = |input: &[u8]| Ending::Accepted {
        input_digest: crate::dice::digest(crate::dice::DIGEST_START, input),
        followed: 0,
    };
    let (one, two, three) = (build(1), build(2), build(3));
    let history = [("build".into(), vec![passed(b""); 3]), ("test".into(), vec![passed(&one), passed(&two)])].into();

    assert_eq!(judge_build(&history, &one, &one), None);
    assert_eq!(judge_build(&history, &two, &two), None);
    assert_eq!(judge_build(&history, &one, &two), Some("wrong bytes"));
    assert_eq!(judge_build(&history, &one, &one[..35]), Some("wrong bytes"));
    let joined = [&one[..35], &two[35..]].concat();
    assert_eq!(judge_build(&history, &joined, &joined), Some("wrong bytes"));
    assert_eq!(judge_build(&history, &build(4), &build(4)), Some("wrong bytes"));
    assert_eq!(judge_build(&history, &three, &three), Some("a checked command never passed on the saved input"));
}
