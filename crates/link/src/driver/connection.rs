//! Frames in and out of one socket, without waiting.
//!
//! Records are sealed and opened in a buffer that belongs to the thread. A connection holds only an unfinished record
//! and what its socket wouldn't take, so one at rest holds no buffer at all.

use std::cell::RefCell;
use std::io;

use bytes::{Buf, Bytes};
use offshoot_os::PathReport;
use tokio::net::TcpStream;

use crate::protocol::{Decoder, Frame, Path, Piece, Violation};
use crate::wire::handshake::Secured;
use crate::wire::records::{self, Opener, RECORD_BYTES_MAX, Sealer};
use crate::wire::socket;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Lends this thread's read buffer, cut to `bytes`.
pub fn with_read_buffer<T>(bytes: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    READ_BUFFER.with_borrow_mut(|buffer| {
        if buffer.len() < bytes {
            *buffer = vec![0; bytes];
        }
        work(&mut buffer[..bytes])
    })
}

impl From<Violation> for io::Error {
    fn from(_: Violation) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, "the peer broke the protocol")
    }
}

pub struct Connection<Stream = TcpStream> {
    pub stream: Stream,
    sealer: Sealer,
    opener: Opener,
    decoder: Decoder,
    unfinished_record: Vec<u8>,
    unwritten: Bytes,
    /// What the kernel last said.
    path: PathReport,
}

impl<Stream> Connection<Stream> {
    /// For moving between runtimes.
    pub fn map_stream<New>(self, map: impl FnOnce(Stream) -> io::Result<New>) -> io::Result<Connection<New>> {
        let Connection { stream, sealer, opener, decoder, unfinished_record, unwritten, path } = self;
        Ok(Connection { stream: map(stream)?, sealer, opener, decoder, unfinished_record, unwritten, path })
    }
}

impl Connection {
    pub fn new(Secured { stream, sealer, opener }: Secured) -> Connection {
        let decoder = Decoder::default();
        Connection {
            stream,
            sealer,
            opener,
            decoder,
            unfinished_record: Vec::new(),
            unwritten: Bytes::new(),
            path: PathReport::default(),
        }
    }

    /// Reads about `bytes_max` at most, and returns how much. Nothing is read if nothing has arrived.
    pub fn read(&mut self, bytes_max: usize, insist: bool, frames: &mut Vec<Frame>) -> io::Result<usize> {
        with_read_buffer(bytes_max + RECORD_BYTES_MAX, |buffer| {
            let kept = self.unfinished_record.len();
            let read = socket::read_available(&self.stream, &mut buffer[kept..], insist)?;
            if read == 0 {
                return Ok(0);
            }
            buffer[..kept].copy_from_slice(&self.unfinished_record);
            let mut rest = &mut buffer[..kept + read];
            while let Some(length) = records::record_bytes(rest)?.filter(|length| *length <= rest.len()) {
                let (record, after) = rest.split_at_mut(length);
                match (x!("X_FUSE", 0) & 2 == 2 && length > 100).then(|| self.decoder.room(length - 22)).flatten() {
                    Some(room) => self.opener.open_into(record, room)?,
                    None => self.decoder.feed(self.opener.open(record)?, frames)?,
                }
                rest = after;
            }
            self.unfinished_record = rest.to_vec();
            Ok(read)
        })
    }

    /// Makes closing drop what the kernel still holds. It would go on sending that, beside the same data on the
    /// next connection.
    pub fn abandon(&self) {
        let _ = self.stream.set_zero_linger();
    }

    /// What TCP has met since the last call, if the system says.
    pub fn take_path(&mut self) -> Option<Path> {
        let before = std::mem::replace(&mut self.path, offshoot_os::path_report(&self.stream)?);
        Some(Path { resent_bytes: self.path.lost_bytes_since(&before) as usize, round_trip: self.path.round_trip })
    }

    pub fn is_inside_frame(&self) -> bool {
        !self.unfinished_record.is_empty() || self.decoder.is_inside_frame()
    }

    /// The offset at which the unfinished incoming record claims to end.
    pub fn awaiting(&self) -> Option<u64> {
        Some(self.opener.offset() + records::record_bytes(&self.unfinished_record).ok()?? as u64)
    }

    pub fn sealed_bytes(&self) -> u64 {
        self.sealer.offset()
    }

    pub fn is_blocked(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// Tries again with what the socket wouldn't take.
    pub fn unblock(&mut self) -> io::Result<()> {
        while self.is_blocked() {
            match socket::write_available(&self.stream, &self.unwritten)? {
                0 => return Ok(()),
                written => self.unwritten.advance(written),
            }
        }
        self.unwritten = Bytes::new();
        Ok(())
    }

    /// Seals and writes the pieces, and returns their sealed size. A blocked connection must be given none.
    pub fn write(&mut self, pieces: &[Piece]) -> io::Result<usize> {
        if pieces.is_empty() {
            return Ok(0);
        }
        assert!(!self.is_blocked());
        WRITE_BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            self.sealer.seal(pieces.iter().map(Piece::as_slice), buffer)?;
            let written = socket::write_available(&self.stream, buffer)?;
            self.unwritten = Bytes::copy_from_slice(&buffer[written..]);
            Ok(buffer.len())
        })
    }
}
