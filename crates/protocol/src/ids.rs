//! Ids. All but [`QueryId`], [`WorkerId`] and [`FieldId`] mean something only within one query.

use serde::{Deserialize, Serialize};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($inner:ty) = $prefix:literal;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl $name {
            /// The id as a position in the list that it indexes.
            pub fn index(self) -> usize {
                self.0 as usize
            }

            /// Uses `self` as a counter: returns its value and moves it on by one.
            pub fn advance(&mut self) -> Self {
                self.0 += 1;
                Self(self.0 - 1)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}{}", $prefix, self.0)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }
    )*};
}

ids! {
    /// Given out by the catalog, and never used again.
    QueryId(u64) = "q";
    /// One incarnation of a worker. A worker that restarts or reconnects gets a new id, and holds
    /// nothing that it held under the old one.
    WorkerId(u32) = "w";
    /// A column of a table. It is never used again in that table, so a column that is dropped and
    /// added again inherits neither values nor bounds.
    FieldId(u32) = "f";
    /// A column. Its display form is the name of its Arrow field wherever its values travel.
    ColumnId(u32) = "c";
    /// An expression in the query's program. Only workers look inside.
    ExprId(u32) = "e";
    /// A source of rows in the query's program.
    TableId(u32) = "t";
    /// A join. It keeps its id through pivots.
    JoinId(u32) = "j";
    /// The pipeline between two exchanges.
    StageId(u32) = "s";
    /// One execution of one slice on one worker.
    AttemptId(u32) = "a";
    /// A set of outputs, one for each committed slice of the stages that write it.
    ExchangeId(u32) = "x";
    /// Something that each worker builds once from a sealed side: a hash table or a filter.
    BroadcastId(u32) = "b";
    /// Starts at 1. Each pivot raises it by one.
    PlanVersion(u32) = "v";
}
