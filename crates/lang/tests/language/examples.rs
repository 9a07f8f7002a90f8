//! The repository's programs and documents, against the real built-ins.

use crate::{assert_formats, build_with, files_in};
use offshoot_graph::Function;
use offshoot_lang::{parse_duration, parse_size};
use offshoot_storage::Store;
use offshoot_treatment::Registry;
use std::time::Duration;

pub fn real_registry() -> Registry {
    let mut registry = Registry::default();
    offshoot_builtins::register(&mut registry);
    offshoot_storage::register(&mut registry, Store::detached());
    registry
}

#[test]
fn programs_compile_however_they_were_saved() {
    let (programs, registry) = (files_in("../../programs", "flow"), real_registry());
    assert!(!programs.is_empty());
    for (path, source) in programs {
        let build = |text: &str| {
            build_with(&[("main.flow", text.as_bytes())], &registry).unwrap_or_else(|why| panic!("{path:?}: {why}"))
        };
        assert_eq!(build(&format!("\u{feff}{}", source.replace('\n', "\r\n"))), build(&source));
        assert_formats(&source);
    }
}

/// An example needn't have a `main`. One that starts with `# name.flow` can be used by the others on its page.
#[test]
fn examples_in_documents_compile() {
    let (registry, mut count) = (real_registry(), 0);
    for (path, page) in [files_in("../../docs", "md"), files_in("../..", "md")].concat() {
        let examples: Vec<_> = page.split("```flow\n").skip(1).map(|rest| rest.split("```").next().unwrap()).collect();
        let named =
            examples.iter().filter_map(|text| Some((text.lines().next()?.strip_prefix("# ")?, text.as_bytes())));
        for example in &examples {
            let main = if example.contains("treatment main(") { "" } else { "treatment main() {}" };
            let source = format!("{example}{main}");
            let mut files: Vec<_> = named.clone().collect();
            files.push(("main.flow", source.as_bytes()));
            build_with(&files, &registry).unwrap_or_else(|errors| panic!("{}: {errors}", path.display()));
            count += 1;
        }
    }
    assert!(count > 0);
}

#[test]
fn every_signature_can_be_read() {
    let registry = real_registry();
    let builtins = registry.iter().filter(|builtin| !builtin.is_hidden()).map(|builtin| builtin.name());
    for name in builtins.chain(Function::ALL.iter().map(|function| function.name())) {
        let source = format!("treatment main() {{ {name}(surplus: []) }}");
        let errors = build_with(&[("main.flow", source.as_bytes())], &registry).unwrap_err().to_string();
        assert!(errors.contains(&format!("error: `{name}`")) && !errors.contains("<built-in>"), "{errors}");
    }
}

#[test]
fn the_hidden_steps_are_those_that_are_registered() {
    let registry = real_registry();
    let hidden = registry.iter().filter(|builtin| builtin.is_hidden()).map(|builtin| builtin.name());
    let mut listed: Vec<_> = offshoot_treatment::Hidden::ALL.iter().map(|hidden| hidden.name()).collect();
    listed.sort();
    assert_eq!(hidden.collect::<Vec<_>>(), listed);
}

#[test]
fn sizes_and_times() {
    for (text, bytes) in [("0", 0), ("256MiB", 256 << 20), ("1.5 GB", 1_500_000_000), ("0.1KiB", 102)] {
        assert_eq!(parse_size(text), Ok(bytes));
    }
    for text in ["", "MiB", "1.5", "-1", "1.2.3MB", "5mb", "8192PiB", &"9".repeat(99)] {
        assert!(parse_size(text).is_err(), "{text}");
    }
    for (text, milliseconds) in [("0.1s", 100), ("250ms", 250), ("1h30m", 5_400_000), ("0s", 0)] {
        assert_eq!(parse_duration(text), Ok(Duration::from_millis(milliseconds)));
    }
    for text in ["", "10", "s", "-1s", "1h30", "1y", "999999d"] {
        assert!(parse_duration(text).is_err(), "{text}");
    }
}
