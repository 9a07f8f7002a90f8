//! The kinds of value that a command's options take.

use crate::Value;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OptionKind {
    /// An input. Its value only says that it is given.
    ByteStream,
    /// Likewise, and for `mounted` what [`Bodies`] it has.
    FileStream,
    /// Any number of inputs. Its value lists their names.
    Pipes,
    /// The names of outputs, as a literal list.
    PipeNames,
    /// Blocks to wait for. Its value only says that there are some.
    Blocks,
    /// Its value lists pairs of a name and a text.
    Variables,
    /// Its value lists a name and two programs for each. A program is whether it is a script, and its arguments.
    Services,
    Globs,
    Statuses,
    Duration,
    /// An `Int` that isn't negative.
    Count,
    /// A `Bool` that may be computed.
    Switch,
    /// The same, but true unless it is given.
    OptOut,
    /// A `Bool` that shapes the plan, and so must be a literal.
    Flag,
    /// The name of an [`EmitWhen`], as a literal.
    EmitWhen,
}

/// How a command declares that a file of its `emit` is finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum EmitWhen {
    /// It prints the file's path to a pipe.
    Named,
    /// It renames the file into place.
    Renamed,
}

/// What the files of `mounted` hold as they reach their command's runner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Bodies {
    Bytes,
    /// Records for an [`crate::objects::Objects`].
    Locators,
}

impl Bodies {
    /// The option's value in place of `true`.
    pub fn locators_value() -> Value {
        Value::string("locators")
    }
}

impl EmitWhen {
    pub fn from_name(name: &[u8]) -> Option<Self> {
        match name {
            b"named" => Some(Self::Named),
            b"renamed" => Some(Self::Renamed),
            _ => None,
        }
    }
}

impl OptionKind {
    /// What leaving the option out means, if that can be written as a value.
    pub fn default(self) -> Option<Value> {
        match self {
            Self::ByteStream | Self::FileStream | Self::Blocks | Self::Switch | Self::Flag => Some(Value::Bool(false)),
            Self::Pipes | Self::PipeNames | Self::Variables | Self::Services | Self::Globs => {
                Some(Value::List([].into()))
            }
            Self::Statuses | Self::OptOut => Some(Value::Bool(true)),
            Self::Count => Some(Value::Int(0)),
            Self::Duration | Self::EmitWhen => None,
        }
    }

    pub fn is_input(self) -> bool {
        matches!(self, Self::ByteStream | Self::FileStream | Self::Pipes)
    }

    /// Its type and its default, as the manual gives them.
    pub fn described(self) -> &'static str {
        match self {
            Self::ByteStream => "`Stream<Byte>`",
            Self::FileStream => "`Stream<File>`",
            Self::Pipes => "`(a: x, \"b.ts\": y)`",
            Self::PipeNames => "`[\"a\", \"b.ts\"]`, a literal",
            Self::Blocks => "`[blocks]`",
            Self::Variables => "`{ NAME: value }` or `Map<String, String>`",
            Self::Services => "`(name: (run: program, ready: program))`",
            Self::Globs => "`List<String> = []`",
            Self::Statuses => "`Bool = true` or `List<Int>`",
            Self::Duration => "`Duration`",
            Self::Count => "`Int = 0`",
            Self::Switch => "`Bool = false`",
            Self::OptOut => "`Bool = true`",
            Self::Flag => "`Bool = false`, a literal",
            Self::EmitWhen => "`\"named\"` or `\"renamed\"`",
        }
    }
}

/// A program that runs beside a command.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct Service {
    pub name: String,
    pub run: ServiceProgram,
    /// It is run until it succeeds.
    pub ready: ServiceProgram,
    /// The name that the program gives for its image, until the root has said what that stands for.
    #[serde(skip)]
    pub wanted_image: Option<String>,
    /// Without one, it runs where its command does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub image: Option<crate::Image>,
}

#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct ServiceProgram {
    /// If so, `argv` is one text for the shell.
    pub is_script: bool,
    pub argv: Vec<bytes::Bytes>,
}

/// How [`crate::CommandSpec`] holds each kind.
pub(super) mod held {
    use crate::Value;
    use bytes::Bytes;

    pub type ByteStream = bool;
    pub type FileStream<Given = bool> = Given;
    pub type Pipes = Vec<String>;
    pub type PipeNames = Vec<String>;
    pub type Blocks = bool;
    pub type Variables = Vec<(String, Bytes)>;
    pub type Services = Vec<super::Service>;
    pub type Globs = Vec<Bytes>;
    /// The accepted ones, or `None` for all.
    pub type Statuses = Option<Vec<i64>>;
    pub type Duration = Option<std::time::Duration>;
    pub type Count = i64;
    pub type Switch = bool;
    pub type OptOut = bool;
    pub type Flag = bool;
    pub type EmitWhen = Option<super::EmitWhen>;

    pub trait FromValue {
        fn from_value(value: &Value) -> Self;

        /// How many streams it stands for, if its kind is an input.
        fn count(&self) -> usize {
            0
        }
    }

    impl FromValue for bool {
        fn from_value(value: &Value) -> Self {
            value.as_bool()
        }

        fn count(&self) -> usize {
            usize::from(*self)
        }
    }

    impl<T: FromValue> FromValue for Vec<T> {
        fn from_value(list: &Value) -> Self {
            list.as_slice().iter().map(T::from_value).collect()
        }

        fn count(&self) -> usize {
            self.len()
        }
    }

    impl FromValue for Option<super::Bodies> {
        fn from_value(value: &Value) -> Self {
            match value {
                Value::Bool(is_given) => is_given.then_some(super::Bodies::Bytes),
                _ => Some(super::Bodies::Locators),
            }
        }

        fn count(&self) -> usize {
            usize::from(self.is_some())
        }
    }

    impl FromValue for Statuses {
        fn from_value(value: &Value) -> Self {
            match value {
                Value::Bool(checked) => checked.then(|| vec![0]),
                list => Some(Vec::from_value(list)),
            }
        }
    }

    impl FromValue for (String, Bytes) {
        fn from_value(pair: &Value) -> Self {
            (pair.as_slice()[0].to_text(), pair.as_slice()[1].as_bytes().clone())
        }
    }

    impl FromValue for super::Service {
        fn from_value(value: &Value) -> Self {
            let [run, ready] = [1, 2].map(|at| value.as_slice()[at].as_slice()).map(|program| super::ServiceProgram {
                is_script: program[0].as_bool(),
                argv: Vec::from_value(&program[1]),
            });
            let wanted_image = value.as_slice().get(3).and_then(|image| image.as_slice().first()).map(Value::to_text);
            Self { name: value.as_slice()[0].to_text(), run, ready, wanted_image, image: None }
        }
    }

    impl FromValue for Duration {
        fn from_value(value: &Value) -> Self {
            Some(value.as_duration())
        }
    }

    impl FromValue for EmitWhen {
        fn from_value(value: &Value) -> Self {
            super::EmitWhen::from_name(value.as_bytes())
        }
    }

    impl FromValue for Count {
        fn from_value(value: &Value) -> Self {
            value.as_int()
        }
    }

    impl FromValue for String {
        fn from_value(value: &Value) -> Self {
            value.to_text()
        }
    }

    impl FromValue for Bytes {
        fn from_value(value: &Value) -> Self {
            value.as_bytes().clone()
        }
    }
}
