//! The Rust types that stand for the language's.

use bytes::Bytes;
use offshoot_graph::{Value, View};
use offshoot_treatment::Fault;
use std::collections::BTreeMap;
use std::time::Duration;

/// A Rust type with a counterpart in the language. [`record!`](crate::record) gives one to a struct.
pub trait Data: Sized {
    /// As a program would write it.
    fn type_name() -> String;

    /// The compiler has checked that `view` is of that type.
    fn from_view(view: View<'_>) -> Result<Self, Fault>;

    fn into_value(self) -> Result<Value, Fault>;
}

/// The value parameters of a treatment.
pub trait Parameters: Sized {
    /// Each one's name and type, in the order of a call's arguments.
    fn fields() -> Vec<(&'static str, String)>;

    fn from_arguments(arguments: &[Value]) -> Result<Self, Fault>;
}

impl Parameters for () {
    fn fields() -> Vec<(&'static str, String)> {
        Vec::new()
    }

    fn from_arguments(_: &[Value]) -> Result<Self, Fault> {
        Ok(())
    }
}

macro_rules! data {
    ($rust:ty $(where [$($bounds:tt)*])?, $name:expr, |$view:ident| $from:expr, |$own:ident| $into:expr) => {
        impl $(<$($bounds)*>)? Data for $rust {
            fn type_name() -> String {
                $name.into()
            }

            #[inline]
            fn from_view($view: View<'_>) -> Result<Self, Fault> {
                $from
            }

            #[inline]
            fn into_value(self) -> Result<Value, Fault> {
                let $own = self;
                $into
            }
        }
    };
}

data!(bool, "Bool", |view| Ok(view.as_bool()), |flag| Ok(Value::Bool(flag)));
data!(i64, "Int", |view| Ok(view.as_int()), |number| Ok(Value::Int(number)));
data!(u8, "Byte", |view| Ok(view.as_int() as u8), |byte| Ok(Value::Int(byte.into())));
data!(f64, "Float", |view| Ok(view.as_float()), |number| finite(number));
data!(Duration, "Duration", |view| Ok(view.to_value().as_duration()), |time| Ok(Value::Duration(time)));
data!(Bytes, "String", |view| Ok(Bytes::copy_from_slice(view.as_bytes())), |bytes| Ok(Value::String(bytes)));
data!(String, "String", |view| text(view.as_bytes()), |text| Ok(Value::string(text)));
data!(
    Vec<T> where [T: Data],
    format!("List<{}>", T::type_name()),
    |view| view.items().map(T::from_view).collect(),
    |items| list(items.into_iter().map(T::into_value))
);
data!(
    Option<T> where [T: Data],
    format!("Option<{}>", T::type_name()),
    |view| view.items().next().map(T::from_view).transpose(),
    |option| list(option.into_iter().map(T::into_value))
);
data!(
    BTreeMap<String, V> where [V: Data],
    format!("Map<String, {}>", V::type_name()),
    |view| view.items().map(entry).collect(),
    |map| list(map.into_iter().map(|(key, value)| list([key.into_value(), value.into_value()])))
);

/// Adding zero turns `-0.0` into `0.0`, so that equal values have equal bytes.
fn finite(number: f64) -> Result<Value, Fault> {
    number
        .is_finite()
        .then_some(Value::Float(number + 0.0))
        .ok_or_else(|| Fault::Failed(format!("{number} isn't a Float")))
}

fn text(bytes: &[u8]) -> Result<String, Fault> {
    String::from_utf8(bytes.into()).map_err(|error| Fault::Failed(format!("it takes only UTF-8 strings: {error}")))
}

fn entry<V: Data>(pair: View<'_>) -> Result<(String, V), Fault> {
    Ok((String::from_view(pair.items().field(0))?, V::from_view(pair.items().field(1))?))
}

fn list(items: impl IntoIterator<Item = Result<Value, Fault>>) -> Result<Value, Fault> {
    items.into_iter().collect::<Result<_, _>>().map(Value::List)
}

/// A field that is named like a Rust keyword is declared as `r#type`.
#[doc(hidden)]
pub const fn field_name(identifier: &str) -> &str {
    if let [b'r', b'#', ..] = identifier.as_bytes() { identifier.split_at(2).1 } else { identifier }
}

/// Where a record keeps a field: after those whose names sort before its own.
#[doc(hidden)]
pub const fn field_place(names: &[&str], name: &str) -> usize {
    const fn is_before(one: &[u8], other: &[u8]) -> bool {
        match (one, other) {
            ([first, one @ ..], [other_first, other @ ..]) if *first == *other_first => is_before(one, other),
            ([first, ..], [other_first, ..]) => *first < *other_first,
            _ => !other.is_empty(),
        }
    }
    match names {
        [first, rest @ ..] => {
            is_before(field_name(first).as_bytes(), field_name(name).as_bytes()) as usize + field_place(rest, name)
        }
        [] => 0,
    }
}

/// Declares structs that serve as records of the language, or as a treatment's parameters.
#[macro_export]
macro_rules! record {
    ($($(#[$about:meta])* $seen:vis struct $name:ident {
        $($(#[$field_about:meta])* $field_seen:vis $field:ident: $ty:ty),+ $(,)?
    })+) => {$(
        $(#[$about])*
        $seen struct $name {
            $($(#[$field_about])* $field_seen $field: $ty),+
        }

        const _: () = {
            use $crate::typed;
            const NAMES: &[&str] = &[$(stringify!($field)),+];

            impl typed::Data for $name {
                fn type_name() -> String {
                    let fields = <Self as typed::Parameters>::fields();
                    let fields: Vec<_> = fields.iter().map(|(name, ty)| format!("{name}: {ty}")).collect();
                    format!("{{ {} }}", fields.join(", "))
                }

                fn from_view(view: typed::View<'_>) -> ::core::result::Result<Self, typed::Fault> {
                    $(let $field = view.items().field(const { typed::field_place(NAMES, stringify!($field)) });)+
                    Ok(Self { $($field: typed::Data::from_view($field)?),+ })
                }

                fn into_value(self) -> ::core::result::Result<typed::Value, typed::Fault> {
                    let mut fields = [const { typed::Value::Bool(false) }; NAMES.len()];
                    $(fields[const { typed::field_place(NAMES, stringify!($field)) }] =
                        typed::Data::into_value(self.$field)?;)+
                    Ok(typed::Value::Record(fields.into()))
                }
            }

            impl typed::Parameters for $name {
                fn fields() -> Vec<(&'static str, String)> {
                    vec![$((typed::field_name(stringify!($field)), <$ty as typed::Data>::type_name())),+]
                }

                fn from_arguments(arguments: &[typed::Value]) -> ::core::result::Result<Self, typed::Fault> {
                    let [$($field),+] = arguments else { unreachable!("the compiler checks every call") };
                    Ok(Self { $($field: typed::Data::from_view($field.into())?),+ })
                }
            }
        };
    )+};
}
