//! AES-128-GCM, from whichever library is faster on this processor.
//!
//! AWS-LC uses vector AES only together with AVX-512. `ring` needs only AVX2 for it, as AMD's Zen 3 and Intel's desktop
//! processors have. Either opens what the other has sealed.

use aws_lc_rs::aead as aws_lc;
use bytes::BytesMut;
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
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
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

    /// Appends the encryption of `text` and `last`, and then the tag. The same holds for the nonce.
    pub fn seal_onto(
        &self,
        nonce: [u8; NONCE_BYTES],
        header: &[u8],
        text: &[u8],
        last: u8,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        match self {
            Key::AwsLc(key) => {
                let (nonce, header) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(header));
                key.seal_out_of_place_append(nonce, header, text, &[last], out).ok()
            }
            // It works only in place.
            #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
            Key::Ring(_) => {
                let start = out.len();
                out.extend_from_slice(text);
                out.push(last);
                self.seal(nonce, header, &mut out[start..]).map(|tag| out.extend_from_slice(&tag))
            }
        }
    }

    /// Checks a text that its tag follows, and appends its decryption, for which `out` must have room. A wrong one adds nothing.
    pub fn open_onto(
        &self,
        nonce: [u8; NONCE_BYTES],
        header: &[u8],
        sealed: &mut [u8],
        out: &mut BytesMut,
    ) -> Option<()> {
        match self {
            Key::AwsLc(key) => {
                let (nonce, header) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(header));
                let (text, tag) = sealed.split_last_chunk::<TAG_BYTES>()?;
                let room = &mut out.spare_capacity_mut()[..text.len()];
                // SAFETY: the cipher only writes to it. Filling it first would cost the pass over cold memory that this saves.
                let room = unsafe { std::slice::from_raw_parts_mut(room.as_mut_ptr().cast(), room.len()) };
                key.open_separate_gather(nonce, header, text, tag, room).ok()?;
                // SAFETY: all of that has been written.
                unsafe { out.set_len(out.len() + text.len()) };
            }
            #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
            Key::Ring(_) => out.extend_from_slice(self.open(nonce, header, sealed)?),
        }
        Some(())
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

            let (mut apart, mut opened) = (vec![9], BytesMut::with_capacity(2 * length));
            sealer.seal_onto(nonce, b"header", &plain[..length - 1], plain[length - 1], &mut apart).unwrap();
            assert_eq!(apart[1..], sealed);
            assert_eq!(opener.open_onto(nonce, b"header", &mut apart[1..], &mut opened), Some(()));
            sealed[500] ^= 1;
            assert_eq!(opener.open_onto(nonce, b"header", &mut sealed.clone(), &mut opened), None);
            assert_eq!(opened, plain);
            assert_eq!(opener.open(nonce, b"header", &mut sealed), None);
        }
    }
}
