//! A run's state: its folder on a disk or in a bucket, its journal, and what those say that the run has read, claimed and
//! staged. Sources and sinks reach it through [`access::Access`], and it runs neither.

pub mod access;
pub mod claims;
pub mod clock;
pub mod confidential;
pub mod confinement;
pub mod enclosure;
pub mod encoding;
pub mod error;
pub mod events;
pub mod folder;
pub mod footprint;
mod homes;
pub mod journal;
pub mod locators;
pub mod lost_disks;
pub mod mirror;
pub mod misses;
pub mod own_folder;
pub mod path_map;
pub mod paths;
pub mod prefix;
pub mod quota;
pub mod reads;
pub mod remote;
pub mod resaving;
pub mod root;
pub mod seal;
pub mod series;
pub mod sink_state;
pub mod staging;
pub mod stored_stream;
pub mod syncs;
pub mod table;
pub mod uploaded;
pub mod watches;
