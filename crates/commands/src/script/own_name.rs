//! Lets a sourced file find its name in `BASH_SOURCE`, though its wrapped text is read from a descriptor.
//!
//! That array can't be assigned to. So each expansion of it is rewritten, to give the name in place of the descriptor's.

use super::Edit;
use super::scan::{OWN_NAME, OwnName};

pub struct Naming {
    /// It holds the file's name.
    variable: String,
    hash: u64,
}

impl Naming {
    pub fn new(path: &[u8]) -> Self {
        let hash = offshoot_filetree::path_hash(path);
        Self { variable: format!("_sh_file_{hash:x}"), hash }
    }

    /// The code that must run before the file.
    pub fn setting(&self, quoted_path: &[u8]) -> Vec<u8> {
        [self.variable.as_bytes(), b"=(", quoted_path, b"); "].concat()
    }

    /// A spelling of the descriptor's path that tells this file's elements from those of other files.
    pub fn alias(&self) -> String {
        format!(
            "/dev/fd/{}62",
            String::from_iter((0..24).map(|bit| if self.hash >> bit & 1 == 1 { "./" } else { "/" }))
        )
    }

    pub fn edits(&self, OwnName { at, start, subscript_end, is_whole }: &OwnName) -> Vec<Edit> {
        let (name, variable) = (*start..start + OWN_NAME.len(), &self.variable);
        let Some(end) = *subscript_end else { return vec![(name, 6, variable.clone().into())] };
        let renaming = format!("/#{}/\"${{{variable}-}}\"", self.alias().replace('/', "\\/"));
        if *is_whole {
            return vec![(end + 1..end + 1, 0, renaming.into())];
        }
        // An expansion has only one operator. So the subscript puts the renamed element in a fresh place of another
        // array, and comes to that place. For an element that isn't set it comes to 0, which is never filled.
        let filling = format!("${{_sh_names[_sh_last=${{_sh_last-1}}+1]=${{{OWN_NAME}[_sh_at]{renaming}}}}}");
        let rest = format!("))${{{OWN_NAME}[_sh_at]+*${{BASH_SUBSHELL#/\"{filling}\"}}+_sh_last}}");
        // That array must exist by then, even in another shell that a function was exported to.
        let making = (*at..*at, 6, "${_sh_names[1]=}".into());
        vec![making, (name.start..name.end + 1, 6, "_sh_names[0*$((_sh_at=".into()), (end..end, 0, rest.into())]
    }
}
