//! The reference pages are generated from the code.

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

fn assert_current(name: &str, page: &str) {
    let path = format!("../../docs/{name}");
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(&path, page).unwrap();
    }
    let saved = std::fs::read_to_string(path).unwrap_or_default().replace("\r\n", "\n");
    assert!(saved == page, "docs/{name} is stale. Run: UPDATE_DOCS=1 cargo test -p offshoot --test reference");
}
