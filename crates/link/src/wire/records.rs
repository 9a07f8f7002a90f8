//! TLS 1.3 application records (RFC 8446, section 5.2) under the keys that rustls negotiated.
//!
//! rustls's own record path keeps buffers for each connection and allocates for each record. Here the caller lends the
//! buffer. Anything but application data, such as an alert or a key update, ends the connection.

use std::io;

use rustls::ConnectionTrafficSecrets;

use super::gcm::{Key, NONCE_BYTES, TAG_BYTES};

pub const HEADER_BYTES: usize = 5;
const PLAIN_BYTES_MAX: usize = 1 << 14;
/// The content type and the tag.
const TRAILER_BYTES: usize = 1 + TAG_BYTES;
pub const RECORD_BYTES_MAX: usize = HEADER_BYTES + PLAIN_BYTES_MAX + TRAILER_BYTES;
const APPLICATION_DATA: u8 = 23;
/// AES-GCM's limit for one key (RFC 8446, section 5.5). The connection then ends, and its successor has new keys.
const RECORDS_MAX: u64 = 1 << 24;

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "damaged TLS record")
}

fn header(plain_bytes: usize) -> [u8; HEADER_BYTES] {
    let [high, low] = ((plain_bytes + TRAILER_BYTES) as u16).to_be_bytes();
    [APPLICATION_DATA, 3, 3, high, low]
}

/// The whole length of the record that starts `bytes`, once its header is there.
pub fn record_bytes(bytes: &[u8]) -> io::Result<Option<usize>> {
    let Some(&[_, _, _, high, low]) = bytes.first_chunk() else { return Ok(None) };
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
    if length > RECORD_BYTES_MAX { Err(damaged()) } else { Ok(Some(length)) }
}

/// One direction's key and position.
struct Cipher {
    key: Key,
    iv: [u8; NONCE_BYTES],
    sequence: u64,
    /// Bytes in all the records sealed or opened.
    offset: u64,
}

impl Cipher {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Cipher> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(io::Error::other("unexpected cipher suite"));
        };
        let key = Key::new(key.as_ref()).ok_or_else(|| io::Error::other("unexpected key"))?;
        Ok(Cipher { key, iv: iv.as_ref().try_into().map_err(io::Error::other)?, sequence, offset: 0 })
    }

    fn next_nonce(&mut self, plain_bytes: usize) -> io::Result<[u8; NONCE_BYTES]> {
        if self.sequence >= RECORDS_MAX {
            return Err(io::Error::other("the connection's keys are used up"));
        }
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.sequence += 1;
        self.offset += (HEADER_BYTES + plain_bytes + TRAILER_BYTES) as u64;
        Ok(nonce)
    }
}

pub struct Sealer(Cipher);

impl Sealer {
    pub fn new(secrets: (u64, ConnectionTrafficSecrets)) -> io::Result<Sealer> {
        Cipher::new(secrets).map(Sealer)
    }

    pub fn offset(&self) -> u64 {
        self.0.offset
    }

    /// Appends records that hold the pieces, in order. After an error, `out` must not be sent.
    ///
    /// Each record is copied first and encrypted in place. Payloads come from another core's cache, and a copy reads
    /// them faster than the cipher does.
    pub fn seal<'a>(&mut self, pieces: impl IntoIterator<Item = &'a [u8]>, out: &mut Vec<u8>) -> io::Result<()> {
        let mut start = out.len();
        for mut piece in pieces {
            while !piece.is_empty() {
                if x!("X_FUSE", 0) & 1 == 1 && piece.len() >= 2048 {
                    self.seal_from(start, out)?;
                    let taken;
                    (taken, piece) = piece.split_at(piece.len().min(PLAIN_BYTES_MAX));
                    let (header, nonce) = (header(taken.len()), self.0.next_nonce(taken.len())?);
                    out.extend_from_slice(&header);
                    self.0.key.seal_apart(nonce, &header, taken, out).ok_or_else(damaged)?;
                    start = out.len();
                    continue;
                }
                out.resize(out.len().max(start + HEADER_BYTES), 0);
                let full = start + HEADER_BYTES + PLAIN_BYTES_MAX;
                let taken;
                (taken, piece) = piece.split_at(piece.len().min(full - out.len()));
                out.extend_from_slice(taken);
                if out.len() == full {
                    self.seal_from(start, out)?;
                    start = out.len();
                }
            }
        }
        self.seal_from(start, out)
    }

    /// Seals the record that starts there and runs to the end of `out`, if there is one.
    fn seal_from(&mut self, start: usize, out: &mut Vec<u8>) -> io::Result<()> {
        let Some(plain_bytes) = (out.len() - start).checked_sub(HEADER_BYTES) else { return Ok(()) };
        let (header, nonce) = (header(plain_bytes), self.0.next_nonce(plain_bytes)?);
        out.push(APPLICATION_DATA);
        let (header_room, plain) = out[start..].split_at_mut(HEADER_BYTES);
        header_room.copy_from_slice(&header);
        let tag = self.0.key.seal(nonce, &header, plain).ok_or_else(|| io::Error::other("can't encrypt"))?;
        out.extend_from_slice(&tag);
        Ok(())
    }
}

pub struct Opener(Cipher);

impl Opener {
    pub fn new(secrets: (u64, ConnectionTrafficSecrets)) -> io::Result<Opener> {
        Cipher::new(secrets).map(Opener)
    }

    pub fn offset(&self) -> u64 {
        self.0.offset
    }

    pub fn open_into(&mut self, record: &[u8], out: &mut [u8]) -> io::Result<()> {
        let nonce = self.0.next_nonce(out.len() - 1)?;
        self.0.key.open_apart(nonce, &record[..HEADER_BYTES], &record[HEADER_BYTES..], out).ok_or_else(damaged)
    }

    /// Checks one whole record and decrypts it in place. Peers don't pad, so padding is refused.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let plain_bytes = record.len().checked_sub(HEADER_BYTES + TRAILER_BYTES).ok_or_else(damaged)?;
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.0.next_nonce(plain_bytes)?;
        match self.0.key.open(nonce, header, body) {
            Some([plain @ .., APPLICATION_DATA]) => Ok(plain),
            _ => Err(damaged()),
        }
    }
}
