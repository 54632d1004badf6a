//! What a session and its [sandbox](crate::sandbox) say to each other.
//!
//! ```text
//!   Job ->    <- any number of calls, each answered    <- Running, Rows...    <- Done
//! ```

use std::sync::Arc;

use pivotwell_catalog::encoding::{SentBatch, SentSchema};
use pivotwell_catalog::{Altered, DirectoryChange, Layout, Refill, TableDefinition};
use pivotwell_sql::tables::Modifying;
use pivotwell_sql::tables::remote::{Changes, SentQuery};
use serde::{Deserialize, Serialize};

use super::pg_catalog::Viewer;
use super::{Parameter, Statement};

#[derive(Serialize, Deserialize)]
pub enum Job {
    /// Yields `Vec<Statement>`. With `marks`, each `?` is the next parameter.
    Parse {
        sql: Arc<str>,
        marks: bool,
    },
    Plan {
        task: Task,
        inputs: Arc<Inputs>,
        changes: Changes,
    },
    /// Yields `Vec<(String, SentSchema)>`: the columns that each view has now.
    DescribeViews(Changes),
}

/// What to do with a statement, and what that yields.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Task {
    /// `(Vec<Parameter>, SentSchema)`: its parameters and its columns.
    Describe,
    /// `(Vec<Parameter>, Option<SentSchema>)`: its parameters, and the columns of its `RETURNING`.
    DescribeWrite,
    /// `UploadedColumns`: those that it loads.
    DescribeLoad,
    /// Nothing. Its tables gain the columns of their new files, if its answer would show those.
    LookForColumns,
    /// `(SentSchema, Reads, FullNames)`: the columns of a view, and what it reads.
    DescribeView,
    /// `(SentQuery, SentSchema)`, with the columns as the client sees them.
    Lower,
    /// The same, for a text with markers in the place of its keys, which get the numbers from this on.
    LowerForAnyKeys(i64),
    /// `Option<SentWrite>`.
    PlanWrite { may_gather: bool },
    /// The text of the plan of a query that runs in the sandbox.
    Explain,
    /// Nothing, after its rows.
    Run,
    /// Nothing. It shows that the coordinator can plan this definition of a table without harm.
    Rehearse,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Inputs {
    pub statement: Statement,
    pub parameters: Vec<Parameter>,
    pub viewer: Viewer,
}

#[derive(Default, Serialize, Deserialize)]
pub struct SentWrite {
    /// The table to make. Otherwise the rows are appended.
    pub creates: Option<NewTable>,
    /// Set by an `ALTER TABLE` that writes no file.
    pub alters: Option<Altered>,
    pub layout: Layout,
    pub rows: Option<SentQuery>,
    pub if_not_exists: bool,
    /// Those that its query reads.
    pub views: Vec<String>,
    /// Set by `ALTER TABLE`: the positions of the columns that it computes.
    pub added_columns: Vec<usize>,
    /// Set if the rows are changes.
    pub modifying: Option<Modifying>,
    pub returning: Option<SentSchema>,
    /// In the place of `rows`, for an insert that is to be [gathered](super::gathering).
    pub computed: Option<SentBatch>,
}

/// See [`Change::Create`](pivotwell_catalog::Change::Create).
#[derive(Serialize, Deserialize)]
pub struct NewTable {
    pub definition: TableDefinition,
    pub replace: bool,
    pub keeps_copies: bool,
    /// The version of the table that it takes the place of, why, and what the directory must follow.
    pub refills: Option<((i64, u32), Refill, Vec<DirectoryChange>)>,
}
