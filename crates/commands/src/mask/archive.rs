//! Hides secrets in a tar archive's names and content, and leaves it sound.

use super::{Mask, SecretForms};
use bytes::Bytes;
use std::sync::Arc;

const BLOCK_BYTES: usize = 512;

pub struct ArchiveMask {
    mask: Mask,
    /// What has come of the next header.
    header: Vec<u8>,
    /// Of an entry's content and padding.
    bytes_left: u64,
}

impl ArchiveMask {
    pub fn new(forms: Arc<SecretForms>) -> Self {
        Self { mask: Mask::keeping_length(forms), header: Vec::new(), bytes_left: 0 }
    }

    pub fn has_hidden(&self) -> bool {
        self.mask.has_hidden
    }

    /// Gives what can be shown so far, which is all of each entry that has ended.
    pub fn pass(&mut self, mut data: Bytes) -> Bytes {
        let mut shown = Vec::new();
        while !data.is_empty() {
            if self.bytes_left > 0 {
                let content = data.split_to(self.bytes_left.min(data.len() as u64) as usize);
                self.bytes_left -= content.len() as u64;
                shown.extend_from_slice(&self.mask.pass(content));
                if self.bytes_left == 0 {
                    shown.extend_from_slice(&self.end_text());
                }
            } else {
                self.header.extend_from_slice(&data.split_to(data.len().min(BLOCK_BYTES - self.header.len())));
                if self.header.len() == BLOCK_BYTES {
                    shown.extend_from_slice(self.take_header().as_bytes());
                }
            }
        }
        shown.into()
    }

    fn end_text(&mut self) -> Bytes {
        let rest = self.mask.flush();
        self.mask = Mask { has_hidden: self.mask.has_hidden, ..Mask::keeping_length(self.mask.forms.clone()) };
        rest
    }

    fn take_header(&mut self) -> tar::Header {
        let mut header = tar::Header::from_byte_slice(&std::mem::take(&mut self.header)).clone();
        // Such blocks end the archive.
        if *header.as_bytes() == [0; BLOCK_BYTES] {
            return header;
        }
        let size = header.entry_size().ok().and_then(|size| size.checked_next_multiple_of(BLOCK_BYTES as u64));
        self.bytes_left = size.unwrap_or(u64::MAX);
        let tar::OldHeader { name, linkname, .. } = header.as_old_mut();
        for field in [name, linkname] {
            let shown = [self.mask.pass(Bytes::copy_from_slice(field)), self.end_text()].concat();
            field.copy_from_slice(&shown);
        }
        header.set_cksum();
        header
    }
}

#[test]
fn an_archive_stays_sound_if_a_secret_is_in_its_headers() {
    let pack = |word: &str| {
        let mut archive = tar::Builder::new(Vec::new());
        for name in [format!("{word}.conf"), format!("{}/{word}", "x".repeat(200)), "last".into()] {
            let mut header = tar::Header::new_gnu();
            header.set_size(word.len() as u64);
            archive.append_data(&mut header, name, word.as_bytes()).unwrap();
        }
        archive.into_inner().unwrap()
    };
    for size in [1, 100, 512, 10_000] {
        let mut mask = ArchiveMask::new(SecretForms::new(&["postgres".into(), "0000".into()]).into());
        let shown = Vec::from_iter(pack("postgres").chunks(size).flat_map(|piece| mask.pass(piece.to_vec().into())));
        assert!(shown == pack("********") && mask.has_hidden(), "in pieces of {size}");
    }
}
