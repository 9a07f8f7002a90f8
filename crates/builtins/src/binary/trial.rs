//! Cheap work and cheap data, for trying out a deployment.

use crate::Entry;
use crate::support::{Stage, at_least, drive, int_within, room, source};
use bytes::Bytes;
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Takes};

pub const RANDOM_BYTES: Entry = Entry {
    signature: "random_bytes(size: Int, seed: Int = 0) -> Stream<Byte>",
    doc: "`size` bytes of BLAKE3's extended output for the seed, taken as 8 little-endian bytes. They are no secret.",
    cost: Cost::Heavy,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let seed = start.args[1].as_int().to_le_bytes();
        source(start, at_least(0, &start.args[0], "the size")?, move |left, out| {
            let length = (left.end - left.start).min(room(out) as u64);
            let mut reader = blake3::Hasher::new().update(&seed).finalize_xof();
            reader.set_position(left.start);
            let mut data = vec![0; length as usize];
            reader.fill(&mut data);
            out.data(data);
            Ok(length)
        })
    },
};

pub const XOR: Entry = Entry {
    signature: "xor(data: Stream<Byte>, mask: Int) -> Stream<Byte>",
    doc: "Each byte xor the mask, which is 0 to 255. It is the cheapest work that touches every byte.",
    cost: Cost::Light,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| drive(start, Xor(int_within(&start.args[0], "the mask", 0..=255)? as u8)),
};

struct Xor(u8);

impl Stage for Xor {
    type State = ();

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let mask = self.0;
        match std::mem::take(data).try_into_mut() {
            Ok(mut unshared) => {
                unshared.iter_mut().for_each(|byte| *byte ^= mask);
                out.data(unshared);
            }
            Err(shared) => out.data(shared.iter().map(|byte| byte ^ mask).collect::<Vec<_>>()),
        }
        Ok(())
    }

    fn save(&self) -> Option<()> {
        Some(())
    }

    fn restore(&mut self, (): ()) {}
}
