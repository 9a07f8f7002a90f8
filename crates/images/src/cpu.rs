//! The variants of its architecture that this machine's CPU can run.

/// 0 for the plain one. `None` if the CPU isn't known to have it.
pub fn level_of(variant: &str) -> Option<usize> {
    let variant = variant.strip_suffix(".0").unwrap_or(variant);
    let mut own = levels().into_iter().take_while(|(_, is_there)| *is_there);
    own.position(|(name, _)| variant.is_empty() || name == variant.trim_start_matches('v'))
}

/// Each needs those before it too.
#[cfg(target_arch = "x86_64")]
fn levels() -> [(&'static str, bool); 4] {
    use std::arch::is_x86_feature_detected as has;
    [
        ("1", true),
        ("2", has!("cmpxchg16b") && has!("popcnt") && has!("ssse3") && has!("sse4.2")),
        ("3", has!("avx2") && has!("bmi2") && has!("f16c") && has!("fma") && has!("lzcnt") && has!("movbe")),
        ("4", has!("avx512bw") && has!("avx512cd") && has!("avx512dq") && has!("avx512vl")),
    ]
}

#[cfg(not(target_arch = "x86_64"))]
fn levels() -> [(&'static str, bool); 1] {
    [(if cfg!(target_arch = "aarch64") { "8" } else { "" }, true)]
}
