//! Alters one message of a run, so that it still decodes but may make no sense.
//!
//! A first run, which is left alone, takes a [`Survey`] of its messages. The next has the same timing up to the one that
//! is altered, so rare kinds of message can be hit as often as common ones.

mod alter;

use crate::dice::Dice;
use offshoot_core::Message;
use serde_json::Value as Json;
use std::collections::BTreeMap;

/// The messages of a run, by kind.
#[derive(Default)]
pub struct Survey(BTreeMap<String, Kind>);

#[derive(Default)]
struct Kind {
    /// Their places in the order of delivery.
    places: Vec<u64>,
    /// One of them. Its parts are likely to pass for those of another.
    sample: Json,
}

/// What is to happen to one message.
pub struct Mangling<'a> {
    survey: &'a Survey,
    pub place: u64,
    dice: Dice,
}

pub struct Mangled {
    pub message: Message,
    /// Such as `Upstream.Seek.pos.offset`.
    pub field: String,
    /// Whether the true message is delivered first.
    pub is_extra: bool,
}

fn to_json(message: &Message) -> Json {
    serde_json::to_value(message).expect("a message has only plain types")
}

/// If it is a commit, the same with other digests of what its steps have read.
pub fn misstate_commit(message: &Message) -> Option<Message> {
    let mut json = to_json(message);
    let cut = json.pointer_mut("/ToOwner/news/Commit/cut")?.as_array_mut()?;
    for digest in cut.iter_mut().filter_map(|step| step.pointer_mut("/1/ins/0/1")) {
        *digest = (digest.as_u64()? ^ 1).into();
    }
    serde_json::from_value(json).ok()
}

/// If it is a batch of data, word that all of its connection is taken back.
pub fn take_back(message: &Message) -> Option<Message> {
    let mut json = to_json(message);
    let news = json.pointer_mut("/Downstream/news").filter(|news| news.get("Batch").is_some())?;
    *news = serde_json::json!({ "RollBack": 0 });
    serde_json::from_value(json).ok()
}

/// The names of its outermost variants.
fn kind_of(json: &Json) -> String {
    let (mut kind, mut at) = (String::new(), json);
    while let Json::Object(fields) = at {
        let inner = ["news", "order"].iter().find_map(|name| fields.get(*name));
        match (inner, fields.iter().next()) {
            (Some(inner), _) => at = inner,
            (None, Some((name, inner))) if name.starts_with(char::is_uppercase) => (kind, at) = (kind + name, inner),
            _ => break,
        }
    }
    kind + at.as_str().unwrap_or_default()
}

impl Survey {
    pub fn note(&mut self, place: u64, message: &Message) {
        let json = to_json(message);
        let kind = self.0.entry(kind_of(&json)).or_default();
        kind.places.push(place);
        if kind.places.len().is_power_of_two() {
            kind.sample = json;
        }
    }

    /// `None` if the run had no messages.
    pub fn draw(&self, mut dice: Dice) -> Option<Mangling<'_>> {
        // The kinds with many fields come up more often.
        let weight = |kind: &Kind| kind.sample.to_string().len().isqrt();
        let kinds: Vec<&Kind> = self.0.values().flat_map(|kind| std::iter::repeat_n(kind, weight(kind))).collect();
        let kind = dice.pick(&kinds)?;
        Some(Mangling { survey: self, place: dice.pick(&kind.places)?, dice })
    }
}

impl Mangling<'_> {
    pub fn apply(mut self, message: &Message) -> Mangled {
        let samples: Vec<&Json> = self.survey.0.values().map(|kind| &kind.sample).collect();
        loop {
            let Some((altered, field)) = alter::attempt(message, &samples, &mut self.dice) else { continue };
            let bytes = altered.encode().concat();
            let is_new = bytes != message.encode().concat();
            if let Some(message) = Message::decode(bytes.into()).filter(|_| is_new) {
                return Mangled { message, field, is_extra: self.dice.percent(15) };
            }
        }
    }
}
