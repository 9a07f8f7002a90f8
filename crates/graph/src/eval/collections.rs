//! Functions on lists and maps.

use super::{Items, Maker, Outcome, View, failed};

pub(super) fn length(value: View<'_>) -> usize {
    match value {
        View::String(text) => text.len(),
        _ => value.items().len(),
    }
}

pub(super) fn at(list: View<'_>, index: i64) -> Option<View<'_>> {
    list.items().get(index.try_into().ok()?)
}

/// `index`, if the list has an item there.
#[inline]
pub(super) fn place(list: &View<'_>, index: i64) -> Outcome<usize> {
    let length = list.items().len();
    let place = index.try_into().ok().filter(|place| *place < length);
    place.ok_or_else(|| failed(format!("index {index} is out of range for a list of {length}")))
}

pub(super) fn position(whole: View<'_>, part: View<'_>) -> Option<usize> {
    match whole {
        View::String(text) => memchr::memmem::find(text, part.as_bytes()),
        _ => whole.items().position(|item| item.compare(part).is_eq()),
    }
}

pub(super) fn slice<'a>(whole: View<'a>, start: i64, end: i64, maker: Maker<'a>) -> Outcome<View<'a>> {
    let length = length(whole) as i64;
    let place = |index: i64| (if index < 0 { index + length } else { index }).clamp(0, length) as usize;
    let range = place(start)..place(end).max(place(start));
    match whole {
        View::String(text) => Ok(View::String(&text[range])),
        _ => maker.list(range.map(|index| whole.items().field(index))),
    }
}

pub(super) fn rearranged<'a>(list: View<'a>, maker: Maker<'a>, change: fn(&mut [View<'a>])) -> Outcome<View<'a>> {
    let items = maker.items(list.items())?;
    change(items);
    Ok(View::List(items))
}

pub(super) fn unique<'a>(list: View<'a>, maker: Maker<'a>) -> Outcome<View<'a>> {
    let mut numbered: Vec<_> = list.items().enumerate().collect();
    numbered.sort_by(|a, b| a.1.compare(b.1));
    numbered.dedup_by(|a, b| a.1.compare(b.1).is_eq());
    numbered.sort_by_key(|(index, _)| *index);
    maker.list(numbered.into_iter().map(|(_, item)| item))
}

pub(super) fn product<'a>(left: View<'a>, right: View<'a>, maker: Maker<'a>) -> Outcome<View<'a>> {
    maker.list(left.items().flat_map(|left| right.items().map(move |right| View::Record(maker.pair(left, right)))))
}

pub(super) fn key(entry: View<'_>) -> View<'_> {
    entry.items().field(0)
}

pub(super) fn value(entry: View<'_>) -> View<'_> {
    entry.items().field(1)
}

pub(super) fn to_map<'a>(entries: View<'a>, maker: Maker<'a>) -> Outcome<View<'a>> {
    let mut entries: Vec<_> = entries.items().collect();
    // Reversed, so that the stable sort leaves the last of equal keys first.
    entries.reverse();
    entries.sort_by(|a, b| key(*a).compare(key(*b)));
    entries.dedup_by(|a, b| key(*a).compare(key(*b)).is_eq());
    maker.list(entries.into_iter().map(|entry| View::List(maker.pair(key(entry), value(entry)))))
}

/// Where the key is, or else where it would go.
fn search(entries: Items<'_>, wanted: View<'_>) -> Result<usize, usize> {
    match entries {
        Items::Views(entries) => entries.binary_search_by(|entry| key(*entry).compare(wanted)),
        Items::Values(entries) => entries.binary_search_by(|entry| key(entry.into()).compare(wanted)),
    }
}

pub(super) fn get<'a>(map: View<'a>, key: View<'_>) -> Option<View<'a>> {
    search(map.items(), key).ok().map(|place| value(map.items().field(place)))
}

/// A copy of `map` in which `key` has `value`, or none.
pub(super) fn with<'a>(map: View<'a>, key: View<'a>, value: Option<View<'a>>, maker: Maker<'a>) -> Outcome<View<'a>> {
    let entries = map.items();
    let (before, after) = search(entries, key).map_or_else(|place| (place, place), |place| (place, place + 1));
    let entry = value.map(|value| View::List(maker.pair(key, value)));
    maker.list(entries.take(before).chain(entry).chain(entries.skip(after)))
}
