//! AES-128-GCM, from whichever library is faster on this processor.
//!
//! AWS-LC uses vector AES only together with AVX-512. `ring` needs only AVX2 for it, as AMD's Zen 3 and Intel's desktop
//! processors have. Either opens what the other has sealed.

use aws_lc_rs::aead as aws_lc;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
use ring::aead as ring;

pub const NONCE_BYTES: usize = 12;
pub const TAG_BYTES: usize = 16;

pub enum Key {
    AwsLc(aws_lc::LessSafeKey),
    #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
    Ring(Box<ring::LessSafeKey>),
}

/// The two libraries have the same interface, which `work` sees as `library`.
macro_rules! with_library {
    ($any:expr, |$key:ident, $library:ident| $work:expr) => {
        match $any {
            Key::AwsLc($key) => {
                use aws_lc as $library;
                $work
            }
            #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
            Key::Ring($key) => {
                use self::ring as $library;
                $work
            }
        }
    };
}

impl Key {
    pub fn new(secret: &[u8]) -> Option<Key> {
        #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") && x!("X_FUSE", 0) == 0 {
            return Key::of_ring(secret);
        }
        Key::of_aws_lc(secret)
    }

    fn of_aws_lc(secret: &[u8]) -> Option<Key> {
        Some(Key::AwsLc(aws_lc::LessSafeKey::new(aws_lc::UnboundKey::new(&aws_lc::AES_128_GCM, secret).ok()?)))
    }

    #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
    fn of_ring(secret: &[u8]) -> Option<Key> {
        Some(Key::Ring(ring::LessSafeKey::new(ring::UnboundKey::new(&ring::AES_128_GCM, secret).ok()?).into()))
    }

    /// Encrypts `text` in place, and gives its tag. A nonce must never be used twice.
    pub fn seal(&self, nonce: [u8; NONCE_BYTES], header: &[u8], text: &mut [u8]) -> Option<[u8; TAG_BYTES]> {
        with_library!(self, |key, library| {
            let (nonce, header) = (library::Nonce::assume_unique_for_key(nonce), library::Aad::from(header));
            key.seal_in_place_separate_tag(nonce, header, text).ok()?.as_ref().try_into().ok()
        })
    }

    pub fn seal_apart(&self, nonce: [u8; NONCE_BYTES], header: &[u8], text: &[u8], out: &mut Vec<u8>) -> Option<()> {
        let Key::AwsLc(key) = self else { return None };
        key.seal_out_of_place_append(aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(header), text, &[23], out).ok()
    }

    pub fn open_apart(&self, nonce: [u8; NONCE_BYTES], header: &[u8], sealed: &[u8], out: &mut [u8]) -> Option<()> {
        let Key::AwsLc(key) = self else { return None };
        let (text, tag) = sealed.split_at(sealed.len() - TAG_BYTES);
        key.open_separate_gather(aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(header), text, tag, out).ok()
    }

    /// Checks a text that its tag follows, and decrypts it in place.
    pub fn open<'a>(&self, nonce: [u8; NONCE_BYTES], header: &[u8], sealed: &'a mut [u8]) -> Option<&'a mut [u8]> {
        with_library!(self, |key, library| {
            key.open_in_place(library::Nonce::assume_unique_for_key(nonce), library::Aad::from(header), sealed).ok()
        })
    }
}

#[cfg(all(test, target_os = "linux", target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn each_library_opens_what_the_other_has_sealed_unless_it_is_damaged() {
        let [aws_lc, ring] = [Key::of_aws_lc, Key::of_ring].map(|key| key(&[7; 16]).unwrap());
        for ((sealer, opener), length) in [(&aws_lc, &ring), (&ring, &aws_lc)].into_iter().zip([16_385, 1000]) {
            let (nonce, plain) = ([3; NONCE_BYTES], Vec::from_iter((0..length).map(|at| at as u8)));
            let mut sealed = plain.clone();
            let tag = sealer.seal(nonce, b"header", &mut sealed).unwrap();
            sealed.extend(tag);
            assert_eq!(opener.open(nonce, b"header", &mut sealed.clone()).as_deref(), Some(&plain[..]));
            assert_eq!(opener.open(nonce, b"other", &mut sealed.clone()), None);
            sealed[500] ^= 1;
            assert_eq!(opener.open(nonce, b"header", &mut sealed), None);
        }
    }
}
