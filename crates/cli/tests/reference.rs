//! The reference is generated from the code, and the documents' links lead somewhere.

use clap::CommandFactory;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// A longer page has more than one topic, or cases that belong in an error message and its test.
const PAGE_WORDS_MAX: usize = 5_000;

#[test]
fn the_reference_page_is_current() {
    let mut registry = offshoot::Registry::default();
    offshoot_builtins::register(&mut registry);
    offshoot_storage::register(&mut registry, offshoot_storage::Store::detached());
    assert_current("builtins.md", &offshoot_builtins::reference_page(&registry));
}

#[test]
fn the_page_of_command_options_is_current() {
    assert_current("command-options.md", &offshoot_graph::CommandOption::reference_page());
}

#[test]
fn the_table_of_run_options_is_current() {
    const HEAD: &str = "| Option | Default | Meaning |\n|---|---|---|\n";
    let options = offshoot_run::Options::command();
    let rows: String = options.get_arguments().filter(|option| !option.is_hide_set()).map(option_row).collect();
    let page = read("../../docs/command-line.md".as_ref());
    let (before, table) = page.split_once(HEAD).unwrap();
    assert_current("command-line.md", &format!("{before}{HEAD}{rows}{}", &table[table.find("\n#").unwrap()..]));
}

fn option_row(option: &clap::Arg) -> String {
    let mut usage = format!("--{}", option.get_long().unwrap());
    if !option.is_require_equals_set() {
        usage += &format!(" {}", option.get_value_names().unwrap()[0]);
    }
    let help = option.get_help().unwrap().to_string();
    let (meaning, default) = match (help.split_once(" [default: "), option.get_default_values()) {
        (Some((meaning, default)), _) => (meaning, default.trim_end_matches(']').to_owned()),
        (None, [default]) if !option.is_hide_default_value_set() => (&*help, format!("`{}`", default.display())),
        (None, _) => (&*help, String::new()),
    };
    let variable = option.get_env().map(|name| format!(" Also `{}`.", name.display())).unwrap_or_default();
    format!("| `{usage}` | {default} | {meaning}.{variable} |\n").replace("|  |", "| |")
}

fn assert_current(name: &str, page: &str) {
    let path = format!("../../docs/{name}");
    let saved = std::fs::read_to_string(&path).unwrap_or_default().replace("\r\n", "\n");
    if saved != page && std::env::var_os("UPDATE_DOCS").is_some() {
        return std::fs::write(path, page).unwrap();
    }
    assert!(saved == page, "docs/{name} is stale. Run: UPDATE_DOCS=1 cargo test -p offshoot --test reference");
}

#[test]
fn no_page_of_the_manual_is_too_long() {
    for page in pages_in("docs") {
        let words = read(&page).split_whitespace().count();
        assert!(words <= PAGE_WORDS_MAX, "{} has {words} words, and may have {PAGE_WORDS_MAX}", page.display());
    }
}

/// The journal is left out, since it describes the documents as they were.
#[test]
fn links_and_anchors_resolve() {
    let folders = [
        ".",
        "bench",
        "bench/scale",
        "changelog",
        "checks",
        "checks/history",
        "checks/meaning",
        "checks/replicas",
        "docs",
        "examples",
    ];
    let checks = ["checks/history", "checks/meaning", "checks/replicas"];
    let pages: Vec<_> = folders.into_iter().chain(checks).flat_map(pages_in).collect();
    let broken: Vec<_> = pages.iter().flat_map(|page| broken_links(page)).collect();
    assert!(pages.len() > 20 && broken.is_empty(), "{}", broken.join("\n"));
}

#[test]
fn a_missing_page_or_heading_is_found() {
    let folder = tempfile::tempdir().unwrap();
    let page = folder.path().join("a.md");
    let text = "# What `it` can't do\n[a](#what-it-cant-do) [b](b.md) [c](a.md#code) `x[0](y)`\n```\n# code\n```\n";
    std::fs::write(&page, text).unwrap();
    assert_eq!(broken_links(&page), ["b.md", "a.md#code"].map(|link| format!("{}: {link}", page.display())));
}

fn broken_links(page: &Path) -> Vec<String> {
    let outside_code: String = prose(page).split('`').step_by(2).collect();
    let links = outside_code.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    let resolves = |link: &str| {
        let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
        let target = if path.is_empty() { page.to_owned() } else { page.with_file_name(path) };
        link.contains("://") || target.exists() && (anchor.is_empty() || anchors(&target).contains(anchor))
    };
    links.filter(|link| !resolves(link)).map(|link| format!("{}: {link}", page.display())).collect()
}

/// Those of its headings, as GitHub makes them.
fn anchors(page: &Path) -> BTreeSet<String> {
    let anchor = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.chars().filter(|&it| it.is_alphanumeric() || it == '-' || it == '_').collect()
    };
    prose(page).lines().filter(|line| line.starts_with('#')).map(anchor).collect()
}

/// The page without its fenced blocks.
fn prose(page: &Path) -> String {
    read(page).split("```").step_by(2).collect()
}

fn pages_in(folder: &str) -> impl Iterator<Item = PathBuf> {
    let paths = std::fs::read_dir(Path::new("../..").join(folder)).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "md"))
}

fn read(page: &Path) -> String {
    std::fs::read_to_string(page).unwrap().replace("\r\n", "\n")
}
