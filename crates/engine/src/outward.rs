//! The mask that a root's events, replies and warnings pass as they leave it. A process is the root of only one run.

use offshoot_commands::{SecretForms, masked_name};
use offshoot_core::Secrets;
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::sync::Arc;

/// The fields that name a part of the program. Logs, jobs and `--again` go by those, and their labels are masked as they are made.
const NAMES: [&str; 5] = ["name", "subgraph", "step", "failed_step", "again"];

static FORMS: RwLock<Option<Arc<SecretForms>>> = RwLock::new(None);

/// From now on. Engines have masked one that is unknown.
pub fn hide(secrets: &Secrets) {
    let known = Vec::from_iter(secrets.values().filter(|value| *value != offshoot_graph::UNKNOWN_SECRET).cloned());
    *FORMS.write() = (!known.is_empty()).then(|| SecretForms::new(&known).into());
}

pub fn text(text: String) -> String {
    FORMS.read().as_ref().map(|forms| masked_name(&text, forms)).unwrap_or(text)
}

/// A copy with every text in it masked, in whatever field, unless that would be the same.
pub fn masked<T: Serialize + DeserializeOwned>(data: &T) -> Option<T> {
    with_forms(data, &FORMS.read().clone()?)
}

fn with_forms<T: Serialize + DeserializeOwned>(data: &T, forms: &Arc<SecretForms>) -> Option<T> {
    let (mut json, mut changes) = (serde_json::to_value(data).expect("it is plain data"), Vec::new());
    find_changes(&json, &mut String::new(), forms, &mut changes);
    let mut swap = |changes: &mut [(String, Value)]| {
        for (pointer, text) in changes {
            std::mem::swap(json.pointer_mut(pointer).expect("it was found there"), text);
        }
        T::deserialize(&json).ok()
    };
    if changes.is_empty() {
        return None;
    }
    swap(&mut changes).or_else(|| {
        // A secret is like a word of the format, such as `failed`. Those stay.
        swap(&mut changes);
        changes.chunks_mut(1).filter_map(|change| swap(change).or_else(|| swap(change))).last()
    })
}

fn find_changes(json: &Value, pointer: &mut String, forms: &Arc<SecretForms>, changes: &mut Vec<(String, Value)>) {
    let mut look_in = |key: &dyn std::fmt::Display, part| {
        let length = pointer.len();
        _ = std::fmt::Write::write_fmt(pointer, format_args!("/{key}"));
        find_changes(part, pointer, forms, changes);
        pointer.truncate(length);
    };
    match json {
        Value::Array(items) => items.iter().enumerate().for_each(|(index, item)| look_in(&index, item)),
        Value::Object(fields) => {
            fields
                .iter()
                .filter(|(key, _)| !NAMES.contains(&key.as_str()))
                .for_each(|(key, field)| look_in(key, field));
        }
        Value::String(text) => {
            let shown = masked_name(text, forms);
            changes.extend((shown != *text).then(|| (pointer.clone(), shown.into())));
        }
        _ => {}
    }
}

#[test]
fn every_text_is_masked_but_names_and_the_words_of_the_format() {
    use crate::root::events::Line;
    use serde::Deserialize;
    use serde_json::json;
    let forms = SecretForms::new(&["failed".into(), "hunter22".into()]).into();
    let finished = |word: &str| {
        json!({ "event": "run_finished", "status": "failed", "message": format!("it said {word}"), "subgraph": "failed",
            "engine_seconds": 0.0, "added_engine_seconds": null, "bytes_redone": 0, "again": ["failed"],
            "kinds": [{ "seconds": 1.0, "needs": offshoot_graph::Needs { tags: vec![word.into()], ..Default::default() } }] })
    };
    let line = Line::deserialize(finished("hunter22")).unwrap();
    assert_eq!(json!(with_forms(&line, &forms)), finished("***"));
    assert!(with_forms(&Line::EngineFinished { engine: 1 }, &forms).is_none());
}
