//! The one record that is left in the journal of a run with secrets or signed URLs, once it has succeeded.
//!
//! The core's records hold small outputs whole, and a command may have put a secret in those.

use offshoot_core::Outcome;
use offshoot_graph::Value;
use offshoot_run::Record;
use offshoot_storage::Store;

/// No record of the core's starts like this.
const MARK: &[u8] = b"\x7fconcluded ";

/// It takes one step, so a later root finds either all of the run's work or its success.
pub fn replace_records(store: &Store, success: &Outcome) {
    let record = [MARK, &serde_json::to_vec(success).expect("an outcome is plain data")].concat();
    if let Err(fault) = store.conclude(&record, remove_logins) {
        let why = offshoot_storage::Error::from(fault);
        crate::warn(format!("cannot remove the commands' outputs from the run's state: {why}"));
    }
}

pub fn success_in(record: &[u8]) -> Option<Outcome> {
    serde_json::from_slice(record.strip_prefix(MARK)?).ok()
}

/// Whether any has a URL with a password or a query, which may be a signature.
pub fn has_login(arguments: &[Value]) -> bool {
    arguments.iter().any(|argument| match argument {
        Value::List(inner) | Value::Record(inner) => has_login(inner),
        Value::String(_) => without_logins(&argument.to_text()) != argument.to_text(),
        _ => false,
    })
}

fn remove_logins(encoded: &mut Vec<u8>) {
    let Ok(record) = Record::decode(encoded) else { return };
    let arguments = Vec::from_iter(record.arguments.iter().map(|argument| without_logins(argument)));
    if arguments != record.arguments
        && let Ok(revised) = (Record { arguments, ..record }).encode()
    {
        *encoded = revised;
    }
}

/// A list or a record that holds the URLs stays one.
fn without_logins(text: &str) -> String {
    let (mut kept, mut rest) = (String::new(), text);
    while let Some((before, after)) = rest.split_once("://") {
        let word = after.split(|it: char| it.is_whitespace() || it == '"').next().unwrap_or_default();
        let url = word.trim_end_matches(['\\', '\'', ',', ']', '}', ')']);
        let place = url.split('?').next().unwrap_or_default();
        let host_start = place.split('/').next().and_then(|it| it.rfind('@')).map_or(0, |at| at + 1);
        let is_web = ["http", "https"].iter().any(|scheme| before.to_ascii_lowercase().ends_with(scheme));
        kept.extend([before, "://", if is_web { &place[host_start..] } else { url }]);
        rest = &after[url.len()..];
    }
    kept + rest
}

#[test]
fn only_the_logins_and_queries_of_web_addresses_go() {
    let given = r#"urls=["https://me:pw@host/a@b?sig=1&to=http://c", "s3://bucket/a?", "HTTP://host?k"]"#;
    assert_eq!(without_logins(given), r#"urls=["https://host/a@b", "s3://bucket/a?", "HTTP://host"]"#);
}
