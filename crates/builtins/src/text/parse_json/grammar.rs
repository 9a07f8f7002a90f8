//! Checks the order of the tokens in a value that is passed over, so that a torn one can't swallow the values after it.

use serde::{Deserialize, Serialize};

/// It must fit in a saved state.
const DEPTH_MAX: usize = 32 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Grammar {
    /// The brackets that are open.
    open: Vec<u8>,
    next: Next,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum Next {
    #[default]
    Value,
    ValueOrEnd,
    Name,
    NameOrEnd,
    Colon,
    CommaOrEnd,
}

impl Grammar {
    pub fn held_bytes(&self) -> usize {
        self.open.capacity()
    }

    /// Takes the first byte of each token.
    pub fn take(&mut self, byte: u8) -> Result<(), &'static str> {
        use Next::*;
        self.next = match (self.next, byte, self.open.last()) {
            (ValueOrEnd | CommaOrEnd, b']', Some(b'[')) | (NameOrEnd | CommaOrEnd, b'}', Some(b'{')) => {
                self.open.pop();
                CommaOrEnd
            }
            (Value | ValueOrEnd, b'[' | b'{', _) if self.open.len() >= DEPTH_MAX => {
                return Err("it is nested too deeply");
            }
            (Value | ValueOrEnd, b'[' | b'{', _) => {
                self.open.push(byte);
                if byte == b'[' { ValueOrEnd } else { NameOrEnd }
            }
            (Value | ValueOrEnd, b']' | b'}' | b',' | b':', _) => return Err("expected a value"),
            (Value | ValueOrEnd, ..) => CommaOrEnd,
            (Name | NameOrEnd, b'"', _) => Colon,
            (Name | NameOrEnd, ..) => return Err("expected a name in quotes"),
            (Colon, b':', _) | (CommaOrEnd, b',', Some(b'[')) => Value,
            (Colon, ..) => return Err("expected `:`"),
            (CommaOrEnd, b',', _) => Name,
            (CommaOrEnd, _, Some(b'[')) => return Err("expected `,` or `]`"),
            (CommaOrEnd, ..) => return Err("expected `,` or `}`"),
        };
        Ok(())
    }
}
