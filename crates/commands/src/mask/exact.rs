//! The forms that have only one spelling: text in UTF-16, and the tokens of `identity`.

use super::forms::Found;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use offshoot_graph::identity::HEADER_START;

/// No token is as long. It bounds what is held back.
const TOKEN_BYTES_MAX: usize = 16 << 10;

pub struct Exact {
    text: Vec<u8>,
    /// Whether the letters and dots that follow belong to it.
    is_token: bool,
}

impl Exact {
    /// In both orders. Each lacks the high byte at one end, so that `***` leaves the text around it in step.
    pub fn in_utf16(text: &[u8]) -> Vec<Self> {
        let Ok(text) = str::from_utf8(text) else { return Vec::new() };
        let mut little = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        little.pop();
        let mut all = vec![little, text.encode_utf16().flat_map(u16::to_be_bytes).skip(1).collect()];
        all.dedup();
        all.into_iter().map(|text| Self { text, is_token: false }).collect()
    }

    pub fn token() -> Self {
        let whole_groups = &HEADER_START[..HEADER_START.len() / 3 * 3];
        Self { text: BASE64_URL_SAFE_NO_PAD.encode(whole_groups).into(), is_token: true }
    }

    pub fn opening(&self) -> [u8; 2] {
        [self.text[0], self.text[1]]
    }

    pub fn find(&self, text: &[u8], found: &mut Found) {
        let Some(rest) = text.strip_prefix(&*self.text) else {
            found.is_open |= self.text.starts_with(text);
            return;
        };
        let is_in_token = |byte: &&u8| self.is_token && (byte.is_ascii_alphanumeric() || b"-_.".contains(byte));
        let more = rest.iter().take(TOKEN_BYTES_MAX).take_while(is_in_token).count();
        found.is_open |= self.is_token && more == rest.len() && more < TOKEN_BYTES_MAX;
        found.length = found.length.max(self.text.len() + more);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mask::{Mask, SecretForms};
    use base64::prelude::BASE64_STANDARD;
    use bytes::Bytes;
    use offshoot_graph::identity::{MARK_BYTES, Ticket};

    fn shown(random: &mut fastrand::Rng, secrets: &[Bytes], text: &[u8]) -> Vec<u8> {
        let mut mask = Mask::new(SecretForms::new(secrets).into());
        let shown = Vec::from_iter(text.chunks(random.usize(1..99)).flat_map(|it| mask.pass(it.to_vec().into())));
        [&shown[..], &mask.finish()].concat()
    }

    #[test]
    fn a_secret_is_hidden_in_utf16_and_the_rest_stays_text() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..200 {
            let letters = (0..random.usize(4..20)).map(|_| ["a", "Z", "7", "-", "ö", "語", "😀"][random.usize(..7)]);
            let secret = String::from_iter(letters);
            for unit in [u16::to_le_bytes, u16::to_be_bytes] {
                let encode = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(unit));
                let shown = shown(&mut random, &[secret.clone().into()], &encode(&format!("with <{secret}> now")));
                let hidden = shown.strip_prefix(&*encode("with <")).and_then(|it| it.strip_suffix(&*encode("> now")));
                assert_eq!(hidden.map(<[u8]>::len), Some(4), "{secret}: {shown:?}");
            }
        }
    }

    #[test]
    fn a_token_that_the_mask_was_not_told_of_is_hidden_and_of_no_use_in_base64() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let mut digits = |count| String::from_iter((0..count).map(|_| random.digit(16)));
            let (mark, audience) =
                (digits(MARK_BYTES), digits(9)[..usize::from(digits(1).as_bytes()[0] % 3)].to_owned());
            let ticket = Ticket { url: "https://service/v1/identities/1".into(), password: digits(64) }.to_text();
            let header = format!(r#"{HEADER_START}{}","typ":"JWT"}}"#, digits(32));
            let parts = [header, format!(r#"{{"aud":"{audience}","jti":"{mark}-1"}}"#), digits(256)];
            let token = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
            let (secrets, text) = ([ticket.into(), mark.into()], format!("Bearer {token}, then {token}"));
            assert_eq!(shown(&mut random, &secrets, text.as_bytes()), b"Bearer ***, then ***");
            assert_eq!(shown(&mut random, &["another secret".into()], text.as_bytes()), text.as_bytes());
            let login = BASE64_STANDARD.encode(format!("{}:{token}", "u".repeat(random.usize(..3))));
            assert!(shown(&mut random, &secrets, login.as_bytes()).len() + MARK_BYTES < login.len());
        }
    }
}
