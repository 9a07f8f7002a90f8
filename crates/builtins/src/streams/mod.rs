//! Built-ins over the items of any stream.

mod concat;
mod per_item;
mod reduce;
mod sources;
mod window;
mod zip;

pub(crate) use reduce::ListBuilder;

pub(crate) const ALL: &[crate::Entry] = &[
    concat::CONCAT,
    concat::COPY,
    per_item::ENUMERATE,
    per_item::FILTER,
    per_item::FLATTEN,
    per_item::MAP,
    per_item::NARROW,
    per_item::WIDEN,
    reduce::COLLECT,
    reduce::COUNT,
    reduce::FIRST,
    reduce::FOLD,
    sources::ITEMS,
    sources::RANGE,
    window::SKIP,
    window::TAKE,
    zip::ZIP,
];
