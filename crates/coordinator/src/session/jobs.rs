//! What a session and its [sandbox](crate::sandbox) say to each other.
//!
//! ```text
//!   Job ->    <- any number of calls, each answered    <- Running, Rows...    <- Done
//! ```

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_catalog::encoding::{SentBatch, SentSchema};
use pivotwell_catalog::{Layout, TableDefinition};
use pivotwell_protocol::Result;
use pivotwell_sql::tables::Modifying;
use pivotwell_sql::tables::remote::{Changes, Question, SentQuery};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::activity::SignalKind;
use super::pg_catalog::{Assignment, Viewer};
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
    /// `(i64, SentSchema)`: the id of the table that it loads, and the columns.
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

#[derive(Serialize, Deserialize)]
pub enum Report {
    /// Answered with a `Reply`.
    Tables(Question),
    /// Answered with the name and the text of each of the session's prepared statements.
    Prepared,
    /// Answered with the rows of `pg_stat_activity`.
    Activity,
    /// Answered with `Result<bool>`: whether there is such a session.
    Signal {
        pid: i32,
        kind: SignalKind,
    },
    /// The planning of [`Task::Run`] is over.
    Running {
        schema: SentSchema,
        assignments: Vec<Assignment>,
    },
    Rows(SentBatch),
    Done {
        encoded: Result<Bytes>,
        assignments: Vec<Assignment>,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct SentWrite {
    /// The table to make. Otherwise the rows are appended.
    pub creates: Option<NewTable>,
    pub layout: Layout,
    pub rows: Option<SentQuery>,
    pub if_not_exists: bool,
    /// Those that its query reads.
    pub views: Vec<String>,
    /// Set by `ALTER TABLE`: the positions of the columns that it adds.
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
    /// Set by `ALTER TABLE`: the id of the table that it refills, and what the directory must follow.
    pub alters: Option<(i64, Vec<pivotwell_catalog::DirectoryChange>)>,
}

/// As a schema of one field.
#[derive(Serialize, Deserialize)]
pub struct SentType(SentSchema);

impl From<DataType> for SentType {
    fn from(data_type: DataType) -> Self {
        Self(SentSchema(Arc::new(Schema::new(vec![Field::new("", data_type, true)]))))
    }
}

impl From<SentType> for DataType {
    fn from(SentType(SentSchema(schema)): SentType) -> Self {
        schema.fields().first().map_or(Self::Null, |field| field.data_type().clone())
    }
}

/// For `#[serde(with)]`.
pub mod optional_type {
    use super::*;

    pub fn serialize<S: Serializer>(it: &Option<DataType>, to: S) -> Result<S::Ok, S::Error> {
        it.clone().map(SentType::from).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<DataType>, D::Error> {
        Ok(Option::<SentType>::deserialize(from)?.map(DataType::from))
    }
}

/// For `#[serde(with)]`: a name travels as it is written.
pub mod object_name {
    use super::*;

    pub fn serialize<S: Serializer>(name: &ast::ObjectName, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(name)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<ast::ObjectName, D::Error> {
        let parser = Parser::new(&GenericDialect).try_with_sql(&String::deserialize(from)?);
        parser.and_then(|mut it| it.parse_object_name(false)).map_err(D::Error::custom)
    }
}
