//! How much a stream of files carries.

use crate::Value;
use serde::{Deserialize, Serialize};

/// What a step that makes files must put in them. The compiler works it out from the steps that read them, and each
/// serves the readers of those before it. Keys in the journal depend on their numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileForm {
    /// They are only laid out or packed, all together, so a hard link needs no body.
    Tree = 1,
    /// A hard link may be parted from the file that it names, so it has a body of its own.
    #[default]
    Separable,
    /// Their `data` is read, so a symbolic link from `read_files` has the content that it leads to.
    Readable,
}

impl FileForm {
    /// A built-in is told its form in one more argument than its signature has.
    pub fn to_argument(self) -> Value {
        Value::Record([Value::Int(self as i64)].into())
    }

    pub fn of_arguments(arguments: &[Value]) -> Self {
        let forms = [Self::Tree, Self::Separable, Self::Readable];
        let last = arguments.last().filter(|last| matches!(last, Value::Record(_)));
        last.and_then(|last| forms.into_iter().find(|form| form.to_argument() == *last)).unwrap_or_default()
    }
}
