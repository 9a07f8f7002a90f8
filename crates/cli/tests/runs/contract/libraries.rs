//! Each file has its own names.

use crate::support::*;

fn printed_with(files: &[(&str, &str)], main: &str) -> String {
    let folder = Folder::new();
    files.iter().for_each(|(name, text)| folder.write(name, text));
    folder.run(main, "").text().into()
}

#[test]
fn a_name_means_what_its_own_file_sees() {
    let base = "type Row = Int\ntreatment take(text: String) -> String { \"base\" }\ntreatment deep() -> Int { 7 }";
    let library = r#"use "base.flow"
        treatment tag() -> String { "library" }
        treatment describe(row: Row, suffix: String = upper("x")) -> String { "{tag()} {take("")} {row}{suffix}" }"#;
    let main = r#"use "library.flow"
        type Row = String
        treatment tag() -> String { "main" }
        treatment upper(text: Row) -> String { "never" }
        treatment main() { "{describe(1)}, {tag()}, {range(9) | take(2) | count()}, {deep()}" | bytes() | stdout() }"#;
    assert_eq!(printed_with(&[("base.flow", base), ("library.flow", library)], main), "library base 1X, main, 2, 7");
}

#[test]
fn only_the_programs_own_finally_runs() {
    let library = "treatment word() -> String { \"word\" }\ntreatment finally() { sh('''tally library''') }";
    for (own, times) in [("", 0), ("treatment finally() { sh('''tally own''') }", 1)] {
        let folder = Folder::new();
        folder.write("library.flow", library);
        let main = format!("use \"library.flow\"\ntreatment main() {{ word() | bytes() | stdout() }}\n{own}");
        assert_eq!(folder.run(&main, "").text(), "word");
        assert_eq!((folder.tally("library"), folder.tally("own")), (0, times));
    }
}
