//! What a store says of an object's whole content, and the comparison of bytes with that.

use crate::bucket::Server;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crc_fast::CrcAlgorithm;
use http::HeaderMap;
use http::header::{CONTENT_LENGTH, ETAG, SERVER};
use md5::digest::common::hazmat::SerializableState;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use sha1::Sha1;
use sha2::Sha256;

/// Asks a store to give the checksum that it keeps.
pub(crate) const CHECKSUM_MODE: (&str, &str) = ("x-amz-checksum-mode", "ENABLED");
/// A larger object of one part may be a copy of a piece, whose ETag not every store makes from its bytes.
const ONE_PART_BYTES_MAX: u64 = (5 << 20) - 1;
/// Offshoot's own objects have it, and none of that size is such a copy.
const STAMP: &str = "x-amz-meta-offshoot-upload";
/// The cheapest come first.
const HEADERS: [(&str, Algorithm); 5] = [
    ("x-amz-checksum-crc64nvme", Algorithm::Crc64Nvme),
    ("x-amz-checksum-crc32c", Algorithm::Crc32c),
    ("x-amz-checksum-crc32", Algorithm::Crc32),
    ("x-amz-checksum-sha256", Algorithm::Sha256),
    ("x-amz-checksum-sha1", Algorithm::Sha1),
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    algorithm: Algorithm,
    value: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Algorithm {
    Crc64Nvme,
    Crc32c,
    Crc32,
    Sha256,
    Sha1,
    Md5,
    /// The ETag of a multipart upload of one part.
    Md5OfMd5,
}

/// Among the extensions of an answer whose content has its checksum.
#[derive(Clone)]
pub(crate) struct Compared;

/// Takes all of an object's bytes, in order.
pub struct Comparison {
    wanted: Checksum,
    hasher: Hasher,
}

/// A comparison part of the way, which any machine can carry on.
#[derive(Serialize, Deserialize)]
pub struct SavedComparison {
    wanted: Checksum,
    hasher: Vec<u8>,
}

enum Hasher {
    Crc(CrcAlgorithm, Box<crc_fast::Digest>),
    Sha256(Sha256),
    Sha1(Sha1),
    Md5(Md5),
}

impl Checksum {
    /// `headers` are those of an answer about all of an object.
    pub(crate) fn of(headers: &HeaderMap) -> Option<Self> {
        let is_of_parts = headers.get("x-amz-checksum-type").is_some_and(|kind| kind == "COMPOSITE");
        // One that is made from those of parts ends in `-COUNT`, which isn't Base64.
        let stated = |(name, algorithm): (&str, _)| {
            let value = BASE64_STANDARD.decode(headers.get(name)?).ok().filter(|value| !value.is_empty())?;
            Some(Self { algorithm, value })
        };
        HEADERS.into_iter().filter(|_| !is_of_parts).find_map(stated).or_else(|| Self::in_etag(headers))
    }

    /// An ETag is an MD5 where Amazon documents that: not under a customer's key or KMS, and not for several parts.
    pub(crate) fn in_etag(headers: &HeaderMap) -> Option<Self> {
        let encryption = headers.get("x-amz-server-side-encryption");
        if encryption.is_some_and(|kind| kind != "AES256")
            || headers.contains_key("x-amz-server-side-encryption-customer-algorithm")
        {
            return None;
        }
        let etag = headers.get(ETAG)?.to_str().ok()?.trim_matches('"');
        let len = headers.get(CONTENT_LENGTH).and_then(|len| len.to_str().ok()?.parse::<u64>().ok());
        let server = Server::named(headers.get(SERVER).map_or(&[], |name| name.as_bytes()), "");
        let is_from_bytes = len <= Some(ONE_PART_BYTES_MAX)
            && (headers.contains_key(STAMP) || !server.is_some_and(|server| server.may_be(Server::SeaweedFS)));
        let (hex, algorithm) = match etag.strip_suffix("-1") {
            Some(hex) if encryption.is_none() && is_from_bytes => (hex, Algorithm::Md5OfMd5),
            _ => (etag, Algorithm::Md5),
        };
        let value = u128::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 32)?;
        Some(Self { algorithm, value: value.to_be_bytes().into() })
    }

    /// Whether it is an MD5, and not the one in this `Content-MD5`.
    pub(crate) fn contradicts(&self, content_md5: &[u8]) -> bool {
        self.algorithm == Algorithm::Md5 && BASE64_STANDARD.encode(&self.value).as_bytes() != content_md5
    }

    pub fn compare(self) -> Comparison {
        let crc = |algorithm| Hasher::Crc(algorithm, crc_fast::Digest::new(algorithm).into());
        let hasher = match self.algorithm {
            Algorithm::Crc64Nvme => crc(CrcAlgorithm::Crc64Nvme),
            Algorithm::Crc32c => crc(CrcAlgorithm::Crc32Iscsi),
            Algorithm::Crc32 => crc(CrcAlgorithm::Crc32IsoHdlc),
            Algorithm::Sha256 => Hasher::Sha256(Sha256::new()),
            Algorithm::Sha1 => Hasher::Sha1(Sha1::new()),
            Algorithm::Md5 | Algorithm::Md5OfMd5 => Hasher::Md5(Md5::new()),
        };
        Comparison { wanted: self, hasher }
    }
}

impl Comparison {
    pub fn add(&mut self, data: &[u8]) {
        match &mut self.hasher {
            Hasher::Crc(_, hasher) => hasher.update(data),
            Hasher::Sha256(hasher) => hasher.update(data),
            Hasher::Sha1(hasher) => hasher.update(data),
            Hasher::Md5(hasher) => hasher.update(data),
        }
    }

    pub fn save(&self) -> SavedComparison {
        let hasher = match &self.hasher {
            Hasher::Crc(_, hasher) => hasher.get_state().to_le_bytes().to_vec(),
            Hasher::Sha256(hasher) => hasher.serialize().to_vec(),
            Hasher::Sha1(hasher) => hasher.serialize().to_vec(),
            Hasher::Md5(hasher) => hasher.serialize().to_vec(),
        };
        SavedComparison { wanted: self.wanted.clone(), hasher }
    }

    /// The error says why the bytes can't be used.
    pub fn finish(self) -> Result<(), String> {
        let Checksum { algorithm, value: wanted } = self.wanted;
        let found = match self.hasher {
            Hasher::Crc(_, hasher) if algorithm == Algorithm::Crc64Nvme => hasher.finalize().to_be_bytes().to_vec(),
            Hasher::Crc(_, hasher) => (hasher.finalize() as u32).to_be_bytes().to_vec(),
            Hasher::Sha256(hasher) => hasher.finalize().to_vec(),
            Hasher::Sha1(hasher) => hasher.finalize().to_vec(),
            Hasher::Md5(hasher) if algorithm == Algorithm::Md5 => hasher.finalize().to_vec(),
            Hasher::Md5(hasher) => Md5::digest(hasher.finalize()).to_vec(),
        };
        match algorithm {
            _ if found == wanted => Ok(()),
            Algorithm::Md5 | Algorithm::Md5OfMd5 => Err(etag_mismatch("what has arrived")),
            _ => Err("what has arrived is damaged: it doesn't have the store's checksum".into()),
        }
    }
}

impl SavedComparison {
    /// `None` if it isn't one that was saved.
    pub fn restore(self) -> Option<Comparison> {
        fn restored<H: SerializableState>(state: &[u8]) -> Option<H> {
            H::deserialize(state.try_into().ok()?).ok()
        }
        let mut comparison = self.wanted.compare();
        match &mut comparison.hasher {
            Hasher::Crc(algorithm, hasher) => {
                let state = u64::from_le_bytes(self.hasher.try_into().ok()?);
                **hasher = crc_fast::Digest::new_with_init_state(*algorithm, state);
            }
            Hasher::Sha256(hasher) => *hasher = restored(&self.hasher)?,
            Hasher::Sha1(hasher) => *hasher = restored(&self.hasher)?,
            Hasher::Md5(hasher) => *hasher = restored(&self.hasher)?,
        }
        Some(comparison)
    }
}

pub(crate) fn etag_mismatch(what: &str) -> String {
    format!(
        "{what} is damaged: its MD5 isn't the store's ETag. If this store's ETags only look like MD5s, set \
         AWS_RESPONSE_CHECKSUM_VALIDATION=when_required"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stated(lines: &[(&'static str, &'static str)]) -> Option<Checksum> {
        Checksum::of(&lines.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect())
    }

    const MD5: (&str, &str) = ("etag", "\"5eb63bbbe01eeed093cb22bb8f5acdc3\"");

    #[test]
    fn each_kind_of_checksum_takes_its_content_and_no_other() {
        for header in [
            ("x-amz-checksum-crc64nvme", "jSnVw/bqjr4="),
            ("x-amz-checksum-crc32c", "yZRlqg=="),
            ("x-amz-checksum-crc32", "DUoRhQ=="),
            ("x-amz-checksum-sha256", "uU0nuZNNPgilLlLX2n2r+sSE7+N6U4DukIj3rOLvzek="),
            ("x-amz-checksum-sha1", "Kq5sNclPz7QV2+lfQIuc6R7oRu0="),
            MD5,
            ("etag", "241d8a27c836427bd7f04461b60e7359-1"),
        ] {
            for (end, is_sound) in [("world", true), ("wurld", false)] {
                let mut comparison = stated(&[header, (STAMP, "1")]).unwrap().compare();
                ["hello ", end].iter().for_each(|data| comparison.add(data.as_bytes()));
                assert_eq!(comparison.finish().is_ok(), is_sound, "{header:?}");
                let mut first = stated(&[header, ("server", "MinIO")]).unwrap().compare();
                first.add(b"hello ");
                let mut carried_on = first.save().restore().unwrap();
                carried_on.add(end.as_bytes());
                assert_eq!(carried_on.finish().is_ok(), is_sound, "{header:?}");
            }
        }
    }

    #[test]
    fn what_is_not_of_the_whole_content_is_no_checksum() {
        for headers in [
            &[("etag", "241d8a27c836427bd7f04461b60e7359-2")][..],
            &[("etag", "241d8a27c836427bd7f04461b60e7359-1"), ("content-length", "5242880"), (STAMP, "1")],
            &[("etag", "241d8a27c836427bd7f04461b60e7359-1"), ("server", "SeaweedFS")],
            &[("etag", "1")],
            &[MD5, ("x-amz-server-side-encryption", "aws:kms")],
            &[MD5, ("x-amz-server-side-encryption-customer-algorithm", "AES256")],
            &[("x-amz-checksum-crc32", "DUoRhQ==-2")],
            &[("x-amz-checksum-crc32", "DUoRhQ=="), ("x-amz-checksum-type", "COMPOSITE")],
        ] {
            assert_eq!(stated(headers), None, "{headers:?}");
        }
    }
}
