//! Where clouds give a machine its credentials, to whoever asks from that machine.

use std::net::{IpAddr, Ipv4Addr};

/// Each with its mask. The first is all that are link-local, and the others are Azure's and Alibaba's.
pub const METADATA_NETWORKS: [(Ipv4Addr, Ipv4Addr); 3] = [
    (Ipv4Addr::new(169, 254, 0, 0), Ipv4Addr::new(255, 255, 0, 0)),
    (Ipv4Addr::new(168, 63, 129, 16), Ipv4Addr::BROADCAST),
    (Ipv4Addr::new(100, 100, 100, 200), Ipv4Addr::BROADCAST),
];

pub fn is_metadata_address(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => METADATA_NETWORKS.iter().any(|&(network, mask)| address & mask == network),
        // Those are Amazon's and Google's.
        IpAddr::V6(address) => {
            address.is_unicast_link_local() || matches!(address.segments(), [0xfd00, 0xec2, ..] | [0xfd20, 0xce, ..])
        }
    }
}
