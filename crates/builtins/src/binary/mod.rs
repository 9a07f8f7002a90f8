//! Built-ins over raw bytes.

mod blake3;
mod compress;
mod decompress;
mod digest;
mod sha256;
mod trial;

pub(crate) const ALL: &[crate::Entry] = &[
    blake3::BLAKE3,
    compress::GZIP,
    compress::ZSTD,
    decompress::GUNZIP,
    decompress::UNZSTD,
    digest::DIGEST,
    digest::EXTENT,
    sha256::SHA256,
    trial::RANDOM_BYTES,
    trial::XOR,
];
