//! What a store says of an object's whole content, and the comparison of bytes with that.

use crate::bucket::Server;
use crate::hasher::{Algorithm, Hasher};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::HeaderMap;
use http::header::{CONTENT_LENGTH, ETAG, SERVER};
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};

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

    /// What a multipart object's head says of the checksums of its parts, and how many those are.
    pub(crate) fn of_parts(headers: &HeaderMap) -> Option<(Self, u64)> {
        let split = |name: &str| {
            let (value, count) = headers.get(name)?.to_str().ok()?.trim_matches('"').rsplit_once('-')?;
            Some((value, count.parse().ok()?))
        };
        let stated = |(name, algorithm)| {
            let (value, count) = split(name)?;
            Some((Self { algorithm, value: BASE64_STANDARD.decode(value).ok()? }, count))
        };
        let in_etag = || {
            let (hex, count) = split(ETAG.as_str()).filter(|_| !is_encrypted(headers) && !may_be_seaweed(headers))?;
            Some((Self { algorithm: Algorithm::Md5, value: md5_in(hex)? }, count))
        };
        HEADERS.into_iter().find_map(stated).or_else(in_etag)
    }

    /// Follows [`Self::of_parts`].
    pub(crate) fn with_part_len(self, len: u64) -> Self {
        Self { algorithm: Algorithm::OfParts(self.algorithm.into(), len), ..self }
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
        let is_from_bytes =
            len <= Some(ONE_PART_BYTES_MAX) && (headers.contains_key(STAMP) || !may_be_seaweed(headers));
        let (hex, algorithm) = match etag.strip_suffix("-1") {
            Some(hex) if encryption.is_none() && is_from_bytes => (hex, Algorithm::Md5OfMd5),
            _ => (etag, Algorithm::Md5),
        };
        Some(Self { algorithm, value: md5_in(hex)? })
    }

    /// Whether it is an MD5, and not the one in this `Content-MD5`.
    pub(crate) fn contradicts(&self, content_md5: &[u8]) -> bool {
        self.algorithm == Algorithm::Md5 && BASE64_STANDARD.encode(&self.value).as_bytes() != content_md5
    }

    pub fn compare(self) -> Comparison {
        Comparison { hasher: Hasher::new(&self.algorithm), wanted: self }
    }
}

fn md5_in(hex: &str) -> Option<Vec<u8>> {
    Some(u128::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 32)?.to_be_bytes().into())
}

fn is_encrypted(headers: &HeaderMap) -> bool {
    headers.keys().any(|name| name.as_str().starts_with("x-amz-server-side-encryption"))
}

/// It doesn't make the ETag of every part from its bytes.
fn may_be_seaweed(headers: &HeaderMap) -> bool {
    let server = Server::named(headers.get(SERVER).map_or(&[], |name| name.as_bytes()), "");
    server.is_some_and(|server| server.may_be(Server::SeaweedFS))
}

impl Comparison {
    pub fn add(&mut self, data: &[u8]) {
        self.hasher.add(data);
    }

    pub fn save(&self) -> SavedComparison {
        SavedComparison { wanted: self.wanted.clone(), hasher: self.hasher.save() }
    }

    /// The error says why the bytes can't be used.
    pub fn finish(self) -> Result<(), String> {
        let (Checksum { algorithm, value: wanted }, found) = (self.wanted, self.hasher.finish());
        let found = if algorithm == Algorithm::Md5OfMd5 { Md5::digest(found).to_vec() } else { found };
        match algorithm {
            _ if found == wanted => Ok(()),
            Algorithm::Md5 | Algorithm::Md5OfMd5 => Err(etag_mismatch("what has arrived")),
            Algorithm::OfParts(each, _) if *each == Algorithm::Md5 => Err(etag_mismatch("what has arrived")),
            _ => Err("what has arrived is damaged: it doesn't have the store's checksum".into()),
        }
    }
}

impl SavedComparison {
    /// `None` if it isn't one that was saved.
    pub fn restore(self) -> Option<Comparison> {
        let mut comparison = self.wanted.compare();
        comparison.hasher.restore(&self.hasher).map(|()| comparison)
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

    #[test]
    fn a_checksum_of_parts_takes_its_content_however_that_is_cut_or_carried_on() {
        for header in [("etag", "\"177e85e8bb233bd57a6aabda201a0c2c-3\""), ("x-amz-checksum-crc32", "i9HLOQ==-3")] {
            let lines =
                [header, ("server", "MinIO")].map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
            let (checksum, count) = Checksum::of_parts(&lines.into_iter().collect()).unwrap();
            for (content, cut) in
                ["hello world", "hello wurld"].into_iter().flat_map(|it| (0..=11).map(move |cut| (it, cut)))
            {
                let mut first = checksum.clone().with_part_len(4).compare();
                first.add(&content.as_bytes()[..cut]);
                let mut carried_on = first.save().restore().unwrap();
                carried_on.add(&content.as_bytes()[cut..]);
                assert_eq!((carried_on.finish().is_ok(), count), (content == "hello world", 3), "{header:?} at {cut}");
            }
        }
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
