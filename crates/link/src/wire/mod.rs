//! From a TCP socket to an authenticated stream of TLS records.

mod gcm;
pub mod greeting;
pub mod handshake;
pub mod records;
pub mod socket;
#[cfg(test)]
mod tests;
