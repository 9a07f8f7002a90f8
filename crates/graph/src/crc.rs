//! CRC-64/NVME, which names every stream's bytes at both ends of every hop.

use crc_fast::{CrcAlgorithm, Digest};

/// The register after `bytes`. The CRC is its complement.
pub fn advance(register: u64, bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if bytes.len() >= wide::BYTES_MIN && !is_x86_feature_detected!("avx512f") {
        return wide::advance(register, bytes).unwrap_or_else(|| by_library(register, &[bytes]));
    }
    by_library(register, &[bytes])
}

fn by_library(register: u64, parts: &[&[u8]]) -> u64 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, register);
    parts.iter().for_each(|part| digest.update(part));
    digest.get_state()
}

/// The library multiplies 128 bits at a time unless it has AVX-512. AMD's Zen 3 and Intel's desktop processors do 256 in the
/// same time. So this folds the data into one block with the same remainder, and leaves that to the library.
#[cfg(target_arch = "x86_64")]
mod wide {
    use std::arch::x86_64::*;

    pub const BYTES_MIN: usize = 4 << 10;
    const BLOCK_BYTES: usize = size_of::<Block>();
    /// With the lowest power in the highest bit, as are all polynomials here.
    const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;

    type Block = [__m256i; 4];

    /// The remainder of x to this power.
    const fn power(mut exponent: usize) -> i64 {
        let mut remainder = 1_u64 << 63;
        while exponent > 0 {
            (remainder, exponent) = ((remainder >> 1) ^ ((remainder & 1) * POLYNOMIAL), exponent - 1);
        }
        remainder as i64
    }

    /// `None` if the processor can't, or there is no whole block.
    pub fn advance(register: u64, bytes: &[u8]) -> Option<u64> {
        let (blocks, tail) = bytes.as_chunks();
        let (first, others) = blocks.split_first()?;
        let is_possible = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vpclmulqdq");
        // SAFETY: the processor has both features.
        let folded = is_possible.then(|| unsafe { fold(register, first, others) })?;
        Some(super::by_library(0, &[&folded, tail]))
    }

    #[target_feature(enable = "avx2,vpclmulqdq")]
    fn fold(register: u64, first: &[u8; BLOCK_BYTES], others: &[[u8; BLOCK_BYTES]]) -> [u8; BLOCK_BYTES] {
        // These move the two halves of a lane on by one block. A product in this order of bits gains one power.
        let (early, late) = const { (power(8 * BLOCK_BYTES + 63), power(8 * BLOCK_BYTES - 1)) };
        let factors = _mm256_set_epi64x(late, early, late, early);
        // SAFETY: both have the same size, and any bits are a value.
        let load = |bytes: &[u8; BLOCK_BYTES]| unsafe { bytes.as_ptr().cast::<Block>().read_unaligned() };
        let mut sums = load(first);
        sums[0] = _mm256_xor_si256(sums[0], _mm256_set_epi64x(0, 0, 0, register as i64));
        for bytes in others {
            let next = load(bytes);
            let step = |sum, next| {
                let moved =
                    [_mm256_clmulepi64_epi128::<0x00>(sum, factors), _mm256_clmulepi64_epi128::<0x11>(sum, factors)];
                _mm256_xor_si256(_mm256_xor_si256(moved[0], next), moved[1])
            };
            sums = [step(sums[0], next[0]), step(sums[1], next[1]), step(sums[2], next[2]), step(sums[3], next[3])];
        }
        // SAFETY: as for `load`.
        unsafe { std::mem::transmute(sums) }
    }

    #[test]
    fn it_agrees_with_the_library_at_any_length_and_alignment() {
        let data = Vec::from_iter((0..70_000_u64).map(|at| (at.wrapping_mul(at ^ 0x9e37_79b9) >> 7) as u8));
        for (start, len) in (0..700).map(|len| (len % 37, len)).chain([(1, BYTES_MIN), (3, 69_001)]) {
            for (register, bytes) in [0, u64::MAX, POLYNOMIAL].map(|it| (it, &data[start..][..len])) {
                let wanted = super::by_library(register, &[bytes]);
                assert_eq!(
                    (advance(register, bytes).unwrap_or(wanted), super::advance(register, bytes)),
                    (wanted, wanted)
                );
            }
        }
    }
}
