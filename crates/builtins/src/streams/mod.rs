//! Built-ins over the items of any stream.

mod batches;
mod concat;
mod listing;
mod mapping;
mod order;
mod reduce;
mod window;
mod zip;

pub(crate) use reduce::ListBuilder;

pub(crate) const ALL: &[crate::Entry] = &[
    batches::BATCHES,
    concat::CONCAT,
    concat::COPY,
    mapping::ENUMERATE,
    mapping::FILTER,
    mapping::FLATTEN,
    mapping::MAP,
    mapping::NARROW,
    mapping::WIDEN,
    reduce::COLLECT,
    reduce::COUNT,
    reduce::FIRST,
    reduce::FOLD,
    listing::ITEMS,
    listing::RANGE,
    order::ORDER,
    window::SKIP,
    window::TAKE,
    zip::ZIP,
];
