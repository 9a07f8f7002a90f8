//! The changes that are made to a message.

use super::to_json;
use crate::dice::Dice;
use offshoot_core::Message;
use offshoot_graph::{FileHeader, Piece};
use serde_json::Value as Json;
use std::collections::BTreeMap;

/// Each of these counts as one field, or its many parts would crowd out the rest.
const TREES: [&str; 5] = ["plans", "args", "needs", "inner", "trouble"];

/// Gives the message with one change, and where that is. `None` if the change broke its form.
pub fn attempt(message: &Message, samples: &[&Json], dice: &mut Dice) -> Option<(Message, String)> {
    let mut altered = message.clone();
    let pieces = altered.pieces_mut().cloned().unwrap_or_default();
    if let Some(pieces) = altered.pieces_mut().filter(|_| dice.percent(40)) {
        alter_pieces(pieces, dice);
        return Some((altered, "Downstream.pieces".into()));
    }
    let mut json = to_json(message);
    let fields = fields_of(&json);
    let (field, pointers) = dice.pick(&Vec::from_iter(&fields))?;
    let pointer = dice.pick(pointers)?;
    let part = json.pointer_mut(&pointer)?;
    if dice.percent(25) {
        *part = borrow(last_name(&pointer), samples, dice)?;
    } else {
        alter(part, dice)?;
    }
    let mut altered: Message = serde_json::from_value(json).ok()?;
    altered.pieces_mut().into_iter().for_each(|own| own.clone_from(&pieces));
    Some((altered, field.clone()))
}

/// A pointer to every part, by the name of its field.
fn fields_of(json: &Json) -> BTreeMap<String, Vec<String>> {
    let (mut fields, mut parts) = (BTreeMap::<_, Vec<_>>::new(), vec![(String::new(), String::new(), json)]);
    while let Some((field, pointer, part)) = parts.pop() {
        let is_tree = TREES.iter().any(|tree| field.ends_with(tree));
        match part {
            Json::Object(named) => parts.extend(named.iter().map(|(name, inner)| {
                let field = if is_tree { field.clone() } else { format!("{field}.{name}") };
                (field, format!("{pointer}/{name}"), inner)
            })),
            Json::Array(items) => {
                parts.extend((0..).zip(items).map(|(at, inner)| (field.clone(), format!("{pointer}/{at}"), inner)));
            }
            _ => {}
        }
        fields.entry(field.strip_prefix('.').unwrap_or("the whole message").into()).or_default().push(pointer);
    }
    fields
}

fn last_name(pointer: &str) -> Option<&str> {
    pointer.rsplit('/').find(|name| !name.starts_with(|letter: char| letter.is_ascii_digit()))
}

/// A part of the same name from another message.
fn borrow(name: Option<&str>, samples: &[&Json], dice: &mut Dice) -> Option<Json> {
    let sample = dice.pick(samples)?;
    let pointers = fields_of(sample).into_values().flatten().filter(|pointer| last_name(pointer) == name);
    sample.pointer(&dice.pick(&Vec::from_iter(pointers))?).cloned()
}

fn alter(part: &mut Json, dice: &mut Dice) -> Option<()> {
    match part {
        _ if dice.percent(5) => *part = Json::Null,
        Json::Null => *part = dice.one_of([0.into(), "".into(), "OnRoot".into(), Json::Array(Vec::new())]),
        Json::Bool(flag) => *flag = !*flag,
        Json::Number(number) => *part = other_number(number.as_u64().unwrap_or(0), dice).into(),
        Json::String(text) => {
            let variants = ["NotYet", "Full", "Short", "Refused", "Failed", "Succeeded", "succeeded", "Elsewhere"];
            *text =
                if dice.percent(70) { dice.one_of(variants).into() } else { text.repeat(dice.one_of([0, 2, 2000])) };
        }
        Json::Array(items) => alter_list(items, dice.range(0..=3).into(), dice),
        Json::Object(_) => return None,
    }
    Some(())
}

fn other_number(number: u64, dice: &mut Dice) -> u64 {
    let (step, bits) = (dice.magnitude(1..=300), dice.one_of([8, 16, 32, 62, 63, 64]));
    let flipped = number ^ 1 << dice.range(0..=bits - 1);
    dice.one_of([0, number.wrapping_add(step), number.wrapping_sub(step), flipped, u64::MAX >> (64 - bits)])
}

fn alter_list<T: Clone>(items: &mut Vec<T>, filler: T, dice: &mut Dice) {
    let at = dice.range(0..=items.len().saturating_sub(1) as u64) as usize;
    match dice.range(0..=5) {
        _ if items.is_empty() => items.push(filler),
        0 => items.truncate(at),
        1 => drop(items.remove(at)),
        2 => items.insert(at, filler),
        3 => items.swap(0, at),
        4 => items.push(items[at].clone()),
        _ => items.extend(vec![items[at].clone(); 120]),
    }
}

fn alter_pieces(pieces: &mut Vec<Piece>, dice: &mut Dice) {
    let at = dice.range(0..=pieces.len().saturating_sub(1) as u64) as usize;
    let Some(Piece::Data(data)) = pieces.get_mut(at).filter(|_| dice.percent(70)) else {
        let filler = dice.one_of([Piece::FileEnd, FileHeader::plain("stray").to_piece(), Piece::Data("\x01x".into())]);
        return alter_list(pieces, filler, dice);
    };
    // The highest bytes are the tags of items.
    let (mut bytes, byte) = (data.to_vec(), dice.one_of([0, 0xF0]) | dice.magnitude(0..=255) as u8);
    if dice.percent(50) {
        bytes[dice.magnitude(0..=data.len() as u64 - 1) as usize] = byte;
    } else {
        alter_list(&mut bytes, byte, dice);
    }
    *data = bytes.into();
}
