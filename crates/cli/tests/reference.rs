//! The reference page is generated from the built-ins themselves.

#[test]
fn the_reference_page_is_current() {
    let mut registry = offshoot::Registry::default();
    offshoot_builtins::register(&mut registry);
    offshoot_storage::register(&mut registry, offshoot_storage::Store::detached());
    let page = offshoot_builtins::reference_page(&registry);
    let path = "../../docs/builtins.md";
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, &page).unwrap();
    }
    let saved = std::fs::read_to_string(path).unwrap_or_default().replace("\r\n", "\n");
    assert!(saved == page, "docs/builtins.md is stale. Run: UPDATE_DOCS=1 cargo test -p offshoot --test reference");
}
