//! A step's failure, as a program and its user see it.

use crate::{Type, Value};
use serde::{Deserialize, Serialize};

/// Failures are copied into marks and messages, so a longer message is cut.
const MESSAGE_BYTES_MAX: usize = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// The step's subgraph name.
    pub name: String,
    pub message: String,
    /// The status of a command that ran.
    pub exit_code: Option<i64>,
}

impl Failure {
    /// The most that a `try` or a failed run lists.
    pub const LISTED_MAX: usize = 100;
    /// More of a log than [`Self::with_log`] can use.
    pub const LOG_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;

    pub fn new(name: &str, message: &str, exit_code: Option<i64>) -> Self {
        Self { name: name.into(), message: message[..message.floor_char_boundary(MESSAGE_BYTES_MAX)].into(), exit_code }
    }

    /// Adds as many of a log's last lines as fit. The message stays one line.
    pub fn with_log(self, log: &[u8]) -> Self {
        let log = String::from_utf8_lossy(log);
        let lines = log.split(['\n', '\r']).map(str::trim).filter(|line| !line.is_empty());
        let (log, head) = (lines.collect::<Vec<_>>().join(" | "), format!("{} (its log ends: ", self.message));
        let room = MESSAGE_BYTES_MAX.saturating_sub(head.len() + 1);
        match &log[log.ceil_char_boundary(log.len().saturating_sub(room))..] {
            "" => self,
            end => Self { message: format!("{head}{end})"), ..self },
        }
    }

    /// The type of [`Self::to_value`].
    pub fn ty() -> Type {
        let fields = [("exit_code", Type::Option(Type::Int.into())), ("message", Type::String), ("name", Type::String)];
        Type::Record(fields.map(|(name, ty)| (name.into(), ty)).into())
    }

    pub fn from_value(value: &Value) -> Self {
        let [exit_code, message, name] = &value.as_slice()[..3] else { unreachable!("it has three fields") };
        Self::new(&name.to_text(), &message.to_text(), exit_code.as_slice().first().map(Value::as_int))
    }

    pub fn to_value(&self) -> Value {
        let exit_code = Value::List(self.exit_code.into_iter().map(Value::Int).collect());
        Value::Record([exit_code, Value::string(&*self.message), Value::string(&*self.name)].into())
    }
}
