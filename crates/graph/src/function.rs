//! The plain functions on values, with their signatures and their entries on the reference page.

use crate::{EvalError, Expr, Value, eval};
use serde::{Deserialize, Serialize};

/// Room for trying a literal argument on empty text.
pub(crate) const TRIAL_BYTES_MAX: usize = 1 << 10;

/// Which arguments can make a function fail, other than by their size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fallible {
    Never,
    OnSecond,
    OnAny,
}

macro_rules! functions {
    ($($variant:ident $fallible:ident [$($signature:literal),+] $doc:literal)+) => {
        /// A plain function on values. Stored graphs hold its place in this list, so new ones go last.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Function {
            $(#[doc = $doc] $variant,)+
        }

        impl Function {
            pub const ALL: &'static [Self] = &[$(Self::$variant),+];

            /// As a program would declare it. Overloads are told apart by the first argument's run-time value, in
            /// which lists, options and maps look alike, and so do `Int` and `Byte`.
            pub fn signatures(self) -> &'static [&'static str] {
                match self {
                    $(Self::$variant => &[$($signature),+],)+
                }
            }

            fn fallible(self) -> Fallible {
                match self {
                    $(Self::$variant => Fallible::$fallible,)+
                }
            }

            /// In Markdown.
            pub fn doc(self) -> &'static str {
                match self {
                    $(Self::$variant => $doc,)+
                }
            }
        }
    };
}

impl Function {
    /// Whether a call of it could fail, given that its arguments don't.
    pub(crate) fn can_fail(self, args: &[Expr]) -> bool {
        match (self.fallible(), args) {
            (Fallible::Never, _) => false,
            (Fallible::OnSecond, [_, literal @ Expr::Const(_), ..]) => {
                let first = if self == Self::Fixed { Value::Float(0.0) } else { Value::string("") };
                let trial = Expr::Call(self, vec![Expr::Const(first.clone()), literal.clone(), Expr::Const(first)]);
                matches!(eval(&trial, &[], TRIAL_BYTES_MAX), Err(EvalError::Failed(_)))
            }
            (Fallible::OnSecond | Fallible::OnAny, _) => true,
        }
    }

    pub fn name(self) -> &'static str {
        self.signatures()[0].split(['<', '(']).next().unwrap_or_default()
    }
}

functions! {
    Len Never ["len(text: String) -> Int", "len<T>(list: List<T>) -> Int", "len<K, V>(map: Map<K, V>) -> Int"]
        "The number of bytes, items or entries."
    IsEmpty Never [
        "is_empty(text: String) -> Bool",
        "is_empty<T>(list: List<T>) -> Bool",
        "is_empty<K, V>(map: Map<K, V>) -> Bool"
    ]
        "Whether the length is 0."
    Contains Never ["contains(text: String, part: String) -> Bool", "contains<T>(list: List<T>, item: T) -> Bool"]
        "Whether the part or item is anywhere in it."
    Find Never ["find(text: String, part: String) -> Option<Int>", "find<T>(list: List<T>, item: T) -> Option<Int>"]
        "The first place of the part or item, counted from 0."
    Slice Never [
        "slice(text: String, start: Int, end: Int) -> String",
        "slice<T>(list: List<T>, start: Int, end: Int) -> List<T>"
    ]
        "The bytes or items from `start` up to `end`, as far as they exist. A negative place counts from the end."
    StartsWith Never ["starts_with(text: String, prefix: String) -> Bool"]
        "Whether the text starts with the prefix."
    EndsWith Never ["ends_with(text: String, suffix: String) -> Bool"]
        "Whether the text ends with the suffix."
    StripPrefix Never ["strip_prefix(text: String, prefix: String) -> String"]
        "The text without the prefix, if it has it."
    StripSuffix Never ["strip_suffix(text: String, suffix: String) -> String"]
        "The text without the suffix, if it has it."
    Trim Never ["trim(text: String) -> String"]
        "The text without spaces, tabs and line ends at either end."
    TrimStart Never ["trim_start(text: String) -> String"]
        "Like `trim`, at the start only."
    TrimEnd Never ["trim_end(text: String) -> String"]
        "Like `trim`, at the end only."
    Split OnSecond ["split(text: String, separator: String) -> List<String>"]
        "The parts between separators, empty ones too. The separator can't be empty."
    Words Never ["words(text: String) -> List<String>"]
        "The parts between runs of spaces, tabs and line ends."
    Join Never ["join(parts: List<String>, separator: String) -> String"]
        "The parts with the separator between them."
    Replace OnSecond ["replace(text: String, from: String, to: String) -> String"]
        "Replaces every `from`, which can't be empty."
    Repeat OnSecond ["repeat(text: String, count: Int) -> String"]
        "The text, `count` times over."
    Upper Never ["upper(text: String) -> String"]
        "In capital letters. Bytes that aren't UTF-8 stay as they are."
    Lower Never ["lower(text: String) -> String"]
        "In small letters. Bytes that aren't UTF-8 stay as they are."
    Pad Never ["pad(number: Int, width: Int) -> String", "pad(text: String, width: Int) -> String"]
        "At least `width` characters: a number gets zeros before it, and text gets spaces after it."
    Matches OnSecond ["matches(text: String, pattern: String) -> Bool"]
        "Whether the regular expression matches anywhere. The syntax is that of Rust's `regex`, best written in `'''raw text'''`. A byte that isn't UTF-8 counts as one character."
    Captures OnSecond ["captures(text: String, pattern: String) -> List<String>"]
        "The first match and then its groups, or an empty list. A group that took no part is empty."
    ReplaceMatches OnSecond ["replace_matches(text: String, pattern: String, to: String) -> String"]
        "Replaces every match. In `to`, `$1` to `$9` stand for groups, `$0` for the match and `$$` for `$`."
    FileName Never ["file_name(path: String) -> String"]
        "The last part of a path: `b.tar.gz` for `a/b.tar.gz`."
    Stem Never ["stem(path: String) -> String"]
        "The file name without its extension: `b.tar` for `a/b.tar.gz`."
    Extension Never ["extension(path: String) -> String"]
        "What follows the file name's last dot: `gz` for `a/b.tar.gz`, and nothing for `.profile`."
    Parent Never ["parent(path: String) -> String"]
        "The folder: `a` for `a/b.tar.gz`, and `.` for a bare name."
    ToString Never ["to_string<T>(value: T) -> String"]
        "The same text as interpolation gives."
    ToInt OnAny ["to_int(text: String) -> Int", "to_int(number: Float) -> Int", "to_int(byte: Byte) -> Int"]
        "Text may have spaces around it, and fails the run unless it is a whole number. A `Float` loses its fraction."
    ToFloat OnAny ["to_float(text: String) -> Float", "to_float(number: Int) -> Float"]
        "Text may have spaces around it, and fails the run unless it is a finite number."
    ToByte OnAny ["to_byte(number: Int) -> Byte"]
        "Fails the run outside 0 to 255."
    ParseInt Never ["parse_int(text: String) -> Option<Int>"]
        "Like `to_int`, but gives nothing instead of failing."
    ParseFloat Never ["parse_float(text: String) -> Option<Float>"]
        "Like `to_float`, but gives nothing instead of failing."
    ToSeconds Never ["to_seconds(time: Duration) -> Float"]
        "A duration in seconds."
    ToDuration OnAny ["to_duration(seconds: Int) -> Duration", "to_duration(seconds: Float) -> Duration"]
        "That many seconds."
    Fixed OnSecond ["fixed(number: Float, digits: Int) -> String"]
        "The number with 0 to 20 digits after the point."
    Round OnAny ["round(number: Float) -> Int"]
        "The nearest whole number. Halves go away from zero."
    Floor OnAny ["floor(number: Float) -> Int"]
        "Rounds down."
    Ceil OnAny ["ceil(number: Float) -> Int"]
        "Rounds up."
    Abs OnAny ["abs(number: Int) -> Int", "abs(number: Float) -> Float"]
        "The number without its sign."
    Min Never ["min<T>(a: T, b: T) -> T"]
        "The lesser of two values."
    Max Never ["max<T>(a: T, b: T) -> T"]
        "The greater of two values."
    Sum OnAny ["sum(numbers: List<Int>) -> Int"]
        "The total."
    Sort Never ["sort<T>(list: List<T>) -> List<T>"]
        "In rising order. Text compares by bytes, lists by items, and records by fields in the order of their names."
    Reverse Never ["reverse<T>(list: List<T>) -> List<T>"]
        "Last item first."
    Unique Never ["unique<T>(list: List<T>) -> List<T>"]
        "The first of each set of equal items, in their order."
    At Never ["at<T>(list: List<T>, index: Int) -> Option<T>"]
        "Like `list[index]`, but gives nothing instead of failing."
    Product Never ["product<A, B>(left: List<A>, right: List<B>) -> List<{ left: A, right: B }>"]
        "Every pair, as for a test matrix. `right` changes fastest."
    Some Never ["some<T>(value: T) -> Option<T>"]
        "An optional value that is there."
    None Never ["none<T>() -> Option<T>"]
        "An optional value that is missing."
    IsSome Never ["is_some<T>(option: Option<T>) -> Bool"]
        "Whether the value is there."
    IsNone Never ["is_none<T>(option: Option<T>) -> Bool"]
        "Whether the value is missing."
    Unwrap OnAny ["unwrap<T>(option: Option<T>) -> T"]
        "The value. Fails the run if it is missing."
    UnwrapOr Never ["unwrap_or<T>(option: Option<T>, fallback: T) -> T"]
        "The value, or the fallback if it is missing."
    EmptyMap Never ["empty_map<K, V>() -> Map<K, V>"]
        "A map with no entries."
    ToMap Never ["to_map<K, V>(entries: List<{ key: K, value: V }>) -> Map<K, V>"]
        "A map of the entries. The last of equal keys wins."
    Get Never ["get<K, V>(map: Map<K, V>, key: K) -> Option<V>"]
        "The key's value, if it has one."
    Has Never ["has<K, V>(map: Map<K, V>, key: K) -> Bool"]
        "Whether the key has a value."
    Insert Never ["insert<K, V>(map: Map<K, V>, key: K, value: V) -> Map<K, V>"]
        "A copy of the map in which the key has this value."
    Remove Never ["remove<K, V>(map: Map<K, V>, key: K) -> Map<K, V>"]
        "A copy of the map without the key."
    Keys Never ["keys<K, V>(map: Map<K, V>) -> List<K>"]
        "The keys, in rising order."
    Values Never ["values<K, V>(map: Map<K, V>) -> List<V>"]
        "The values, in the order of their keys."
    Entries Never ["entries<K, V>(map: Map<K, V>) -> List<{ key: K, value: V }>"]
        "The entries, in the order of their keys."
    Identity Never ["identity(audience: String) -> Secret"]
        "In a command's `env`, [a short-lived token](secrets.md#an-identity-in-place-of-a-key) from the run's service."
}
