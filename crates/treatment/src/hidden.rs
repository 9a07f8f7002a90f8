//! The built-ins that the compiler and the planner add to a graph, and that no program can call.

use offshoot_graph::Op;

macro_rules! hidden {
    ($($variant:ident $name:literal)+) => {
        /// Each is registered like any built-in, under its [`Hidden::name`], and is described there.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Hidden {
            $($variant,)+
        }

        impl Hidden {
            pub const ALL: &'static [Self] = &[$(Self::$variant),+];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)+
                }
            }

            /// It is asked a dozen times for each item of an `each`.
            pub fn named(name: &str) -> Option<Self> {
                match name {
                    $($name => Some(Self::$variant),)+
                    _ => None,
                }
            }
        }
    };
}

hidden! {
    Approval "_approval"
    Content "_content"
    Copy "_copy"
    Digest "_digest"
    Enter "_enter"
    Evaluate "_evaluate"
    Extent "_extent"
    Fail "_fail"
    Failure "_failure"
    Failures "_failures"
    Fetch "_fetch"
    Follow "_follow"
    Item "_item"
    MissingRead "_missing_read"
    MissingReadFiles "_missing_read_files"
    MissingSecretUrl "_missing_secret_url"
    Narrow "_narrow"
    Order "_order"
    Ranges "_ranges"
    Recover "_recover"
    Refile "_refile"
    Salvage "_salvage"
    Sized "_sized"
    Stage "_stage"
    StagePiece "_stage_piece"
    Starts "_starts"
    Store "_store"
    Stored "_stored"
    Unless "_unless"
    Until "_until"
    Verdict "_verdict"
    WholeFiles "_whole_files"
    Widen "_widen"
}

/// How long the output of `_stage_piece` is if it names an upload. Any other holds the bytes themselves.
pub const PIECE_LOCATOR_BYTES: u64 = 62;

impl Hidden {
    /// Whether it may put bodies in unfinished uploads.
    pub fn stages(self) -> bool {
        matches!(self, Self::Stage | Self::StagePiece)
    }

    pub fn op(self) -> Op {
        Op::Builtin { name: self.name().into(), lambdas: Vec::new() }
    }

    /// Whether it only tries what the step that waits for it is about to do, and so goes by that step's name.
    pub fn is_trial(self) -> bool {
        matches!(
            self,
            Self::Evaluate | Self::Starts | Self::MissingRead | Self::MissingReadFiles | Self::MissingSecretUrl
        )
    }

    pub fn of(op: &Op) -> Option<Self> {
        let Op::Builtin { name, .. } = op else { return None };
        Self::named(name)
    }
}
