//! The hashes that stores use. Each can be saved part of the way.

use crc_fast::CrcAlgorithm;
use md5::digest::common::hazmat::SerializableState;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use sha1::Sha1;
use sha2::Sha256;

/// The order of variants is part of a checkpoint's format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc64Nvme,
    Crc32c,
    Crc32,
    Sha256,
    Sha1,
    Md5,
    /// The ETag of a multipart upload of one part.
    Md5OfMd5,
    /// The checksum of the checksums of parts of this length.
    OfParts(Box<Self>, u64),
}

pub enum Hasher {
    Crc(CrcAlgorithm, Box<crc_fast::Digest>),
    Sha256(Sha256),
    Sha1(Sha1),
    Md5(Md5),
    Parts(Box<Parts>),
}

pub struct Parts {
    algorithm: Algorithm,
    part_len: u64,
    whole: Hasher,
    part: Hasher,
    filled: u64,
}

impl Hasher {
    pub fn new(algorithm: &Algorithm) -> Self {
        let crc = |algorithm| Self::Crc(algorithm, crc_fast::Digest::new(algorithm).into());
        match algorithm {
            Algorithm::Crc64Nvme => crc(CrcAlgorithm::Crc64Nvme),
            Algorithm::Crc32c => crc(CrcAlgorithm::Crc32Iscsi),
            Algorithm::Crc32 => crc(CrcAlgorithm::Crc32IsoHdlc),
            Algorithm::Sha256 => Self::Sha256(Sha256::new()),
            Algorithm::Sha1 => Self::Sha1(Sha1::new()),
            Algorithm::Md5 | Algorithm::Md5OfMd5 => Self::Md5(Md5::new()),
            Algorithm::OfParts(each, len) => {
                let (whole, part) = (Self::new(each), Self::new(each));
                Self::Parts(Parts { algorithm: Algorithm::clone(each), part_len: *len, whole, part, filled: 0 }.into())
            }
        }
    }

    pub fn add(&mut self, data: &[u8]) {
        match self {
            Self::Crc(_, hasher) => hasher.update(data),
            Self::Sha256(hasher) => hasher.update(data),
            Self::Sha1(hasher) => hasher.update(data),
            Self::Md5(hasher) => hasher.update(data),
            Self::Parts(parts) => parts.add(data),
        }
    }

    pub fn finish(self) -> Vec<u8> {
        match self {
            Self::Crc(CrcAlgorithm::Crc64Nvme, hasher) => hasher.finalize().to_be_bytes().to_vec(),
            Self::Crc(_, hasher) => (hasher.finalize() as u32).to_be_bytes().to_vec(),
            Self::Sha256(hasher) => hasher.finalize().to_vec(),
            Self::Sha1(hasher) => hasher.finalize().to_vec(),
            Self::Md5(hasher) => hasher.finalize().to_vec(),
            Self::Parts(mut parts) => {
                parts.end_part();
                parts.whole.finish()
            }
        }
    }

    pub fn save(&self) -> Vec<u8> {
        match self {
            Self::Crc(_, hasher) => hasher.get_state().to_le_bytes().to_vec(),
            Self::Sha256(hasher) => hasher.serialize().to_vec(),
            Self::Sha1(hasher) => hasher.serialize().to_vec(),
            Self::Md5(hasher) => hasher.serialize().to_vec(),
            Self::Parts(parts) => [parts.filled.to_le_bytes().to_vec(), parts.whole.save(), parts.part.save()].concat(),
        }
    }

    /// `None` if one of its kind didn't save that.
    pub fn restore(&mut self, state: &[u8]) -> Option<()> {
        fn restored<H: SerializableState>(state: &[u8]) -> Option<H> {
            H::deserialize(state.try_into().ok()?).ok()
        }
        match self {
            Self::Crc(algorithm, hasher) => {
                **hasher =
                    crc_fast::Digest::new_with_init_state(*algorithm, u64::from_le_bytes(state.try_into().ok()?));
            }
            Self::Sha256(hasher) => *hasher = restored(state)?,
            Self::Sha1(hasher) => *hasher = restored(state)?,
            Self::Md5(hasher) => *hasher = restored(state)?,
            Self::Parts(parts) => {
                let (filled, hashers) = state.split_first_chunk()?;
                let (whole, part) = hashers.split_at(hashers.len() / 2);
                parts.filled = Some(u64::from_le_bytes(*filled)).filter(|filled| *filled <= parts.part_len)?;
                parts.whole.restore(whole).and(parts.part.restore(part))?;
            }
        }
        Some(())
    }
}

impl Parts {
    fn add(&mut self, mut data: &[u8]) {
        while !data.is_empty() {
            if self.filled == self.part_len {
                self.end_part();
            }
            let taken;
            (taken, data) = data.split_at((self.part_len - self.filled).min(data.len() as u64) as usize);
            self.part.add(taken);
            self.filled += taken.len() as u64;
        }
    }

    fn end_part(&mut self) {
        self.whole.add(&std::mem::replace(&mut self.part, Hasher::new(&self.algorithm)).finish());
        self.filled = 0;
    }
}
