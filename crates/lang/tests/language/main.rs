//! Language tests are data. Each file in `cases/` holds cases like this one:
//!
//! ```text
//! === what it shows
//! the program
//! --- file lib.flow
//! another file, if it uses any
//! --- compile
//! what is expected
//! ```
//!
//! [`check`] lists what can stand in place of `compile`. `UPDATE_EXPECT=1 cargo test` rewrites what is expected.

mod examples;
mod gates;
mod hostile;
mod layouts;
mod listing;
mod locators;
mod rules;

use offshoot_graph::{Program, View};
use offshoot_lang::{Diagnostics, bind_arguments, compile, render};
use offshoot_treatment::{Builtin, Cost, Fails, Fault, Reads, Registry, Role, Takes};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

/// A fixed set, so that a new built-in doesn't change the hints that cases expect.
const SIGNATURES: &str = include_str!("signatures.txt");

fn registry() -> Registry {
    let (mut registry, mut real) = (Registry::default(), Registry::default());
    offshoot_builtins::register(&mut real);
    for signature in SIGNATURES.lines() {
        let start = Arc::new(|_: offshoot_treatment::Start| Err(Fault::Failed("only for checking".into())));
        let builtin = Builtin {
            signature,
            doc: "",
            role: Role::Pure,
            cost: Cost::Light,
            fails: Fails::Never,
            takes: Takes::Declared,
            reads: Reads::All,
            start,
        };
        let takes = real.get(builtin.name()).map_or(Takes::Declared, |real| real.takes);
        registry.add(Builtin { takes, ..builtin });
    }
    registry
}

/// Compiles `main.flow`, and asserts that what comes out is fit for an engine.
fn build_with(files: &[(&str, &[u8])], registry: &Registry) -> Result<Program, Diagnostics> {
    let load = |path: &str| {
        let found = files.iter().find(|(name, _)| Path::new(name) == Path::new(path));
        found.map(|(_, text)| text.to_vec()).ok_or_else(|| io::Error::other("no such file"))
    };
    let result = compile("main.flow", &load, registry);
    match &result {
        Ok(program) => rules::assert_well_formed(program),
        Err(diagnostics) => assert!(diagnostics.to_string().starts_with("error"), "a failure has a reason"),
    }
    result
}

fn build(source: &str) -> Result<Program, Diagnostics> {
    build_with(&[("main.flow", source.as_bytes())], &registry())
}

fn format(source: &str) -> Result<String, Diagnostics> {
    offshoot_lang::format_named("<program>", source)
}

/// Asserts that formatting changes neither a formatted file nor what a program means.
fn assert_formats(source: &str) {
    let Ok(formatted) = format(source) else { return };
    assert_eq!(format(&formatted).unwrap(), formatted);
    assert_eq!(build(&formatted).ok(), build(source).ok(), "{source}\n{formatted}");
}

fn check(input: &str, action: &str) -> String {
    let mut sections = input.split("--- file ");
    let source = sections.next().unwrap();
    let others = sections.map(|section| section.split_once('\n').unwrap());
    let files: Vec<_> =
        [("main.flow", source)].into_iter().chain(others).map(|(name, text)| (name, text.as_bytes())).collect();
    assert_formats(source);
    let words: Vec<_> = action.split(' ').map(String::from).collect();
    match (words[0].as_str(), build_with(&files, &registry())) {
        ("format", _) => format(source).unwrap_or_else(|errors| errors.to_string()),
        ("errors", Err(errors)) => errors.to_string(),
        ("compile", Ok(program)) => listing::listing(&program),
        ("mermaid", Ok(program)) => render::mermaid(&program),
        ("dot", Ok(program)) => render::dot(&program),
        ("bind", Ok(program)) => bind_arguments(&program, &words[1..]).map_or_else(std::convert::identity, |values| {
            program
                .parameters
                .iter()
                .zip(&values)
                .map(|(own, value)| format!("{} = {}\n", own.name, View::from(value)))
                .collect()
        }),
        (_, outcome) => panic!("can't do `{action}` with:\n{input}\n{outcome:?}"),
    }
}

fn files_in(folder: &str, extension: &str) -> Vec<(PathBuf, String)> {
    let folder = fs::read_dir(folder).unwrap();
    let mut paths: Vec<_> = folder.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|own| own == extension));
    paths.sort();
    paths.into_iter().map(|path| (path.clone(), fs::read_to_string(path).unwrap())).collect()
}

/// Each case's title, input, action and expected text.
fn cases(text: &str) -> impl Iterator<Item = [&str; 4]> {
    text.strip_prefix("=== ").unwrap().split("\n=== ").map(|case| {
        let (title, rest) = case.split_once('\n').unwrap();
        let action_at =
            rest.match_indices("\n--- ").map(|(at, _)| at + 1).find(|&at| !rest[at..].starts_with("--- file "));
        let (input, rest) = rest.split_at(action_at.unwrap());
        let (action, expected) = rest[4..].split_once('\n').unwrap_or((&rest[4..], ""));
        [title, input, action, expected.trim_end()]
    })
}

#[test]
fn cases_give_what_is_expected() {
    let mut wrong = Vec::new();
    for (path, text) in files_in("tests/language/cases", "txt") {
        let mut updated = Vec::new();
        for [title, input, action, expected] in cases(&text) {
            let actual = check(input, action);
            let actual = actual.trim_end();
            if actual != expected {
                wrong.push(format!("=== {title}\n{actual}\n--- but expected\n{expected}"));
            }
            updated.push(format!("=== {title}\n{input}--- {action}\n{actual}\n"));
        }
        if std::env::var_os("UPDATE_EXPECT").is_some() {
            fs::write(path, updated.join("\n")).unwrap();
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n\n"));
}
