//! A table under row policies is read through a view that is made for the query, and goes behind the same barrier.

use std::collections::BTreeSet;

use datafusion::arrow::datatypes::Schema;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Ident, TableFactor, Value};
use datafusion::sql::sqlparser::tokenizer::{Location, Span};
use pivotwell_protocol::{Error, Result, SqlState};

/// No token has it, so no statement can write a [mark](RowUse::mark).
const OF_A_MARK: Location = Location { line: u64::MAX, column: u64::MAX };

/// The one column of [`RowUse::Verdict`].
pub(super) const VERDICT: &str = "passes";

/// What a query wants of a table that it names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RowUse {
    Select,
    Update,
    Delete,
    /// The name only stands for the rows that an `INSERT` proposes. None of the table's is read.
    Proposed,
    /// One column, which says of each row whether it passes. Other rows then take the place of the table's.
    Verdict(RowCheck),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RowCheck {
    Inserted,
    /// The new version of a row.
    Updated,
    /// The old one.
    ToUpdate,
    ToDelete,
    /// A statement that reads its table must be able to read the rows that it leaves there.
    InsertedIsVisible,
    UpdatedIsVisible,
}

const USES: [RowUse; 10] = [
    RowUse::Select,
    RowUse::Update,
    RowUse::Delete,
    RowUse::Proposed,
    RowUse::Verdict(RowCheck::Inserted),
    RowUse::Verdict(RowCheck::Updated),
    RowUse::Verdict(RowCheck::ToUpdate),
    RowUse::Verdict(RowCheck::ToDelete),
    RowUse::Verdict(RowCheck::InsertedIsVisible),
    RowUse::Verdict(RowCheck::UpdatedIsVisible),
];

/// A row must pass one condition of each list.
pub type RowFilter = Vec<Vec<PolicyCondition>>;

#[derive(Clone, Debug, PartialEq)]
pub struct PolicyCondition {
    pub sql: String,
    /// All words in it that could be names.
    pub words: BTreeSet<String>,
    /// What it calls its table.
    pub alias: String,
    pub origin: String,
    /// Those of its table that it names.
    pub columns: Vec<String>,
    pub sources: Vec<PolicySource>,
}

/// A relation that a condition's subqueries read.
#[derive(Clone, Debug, PartialEq)]
pub struct PolicySource {
    /// Its schema, if the condition names one, and its name there.
    pub written: (Option<String>, String),
    pub full_name: String,
    /// Those that were among the condition's words when that was written.
    pub columns: Vec<String>,
}

impl RowUse {
    /// Writes it into a query's `table`. A table with no mark is selected from.
    pub fn mark(self, table: &mut TableFactor) {
        if let TableFactor::Table { partitions, .. } = table {
            let span = Span::new(OF_A_MARK, OF_A_MARK);
            *partitions = vec![Ident::with_span(span, format!("{self:?}"))];
        }
    }

    /// Takes any mark away.
    pub(super) fn take(partitions: &mut Vec<Ident>) -> Option<Self> {
        let mark = partitions.pop_if(|it| it.span.start == OF_A_MARK)?;
        USES.into_iter().find(|it| format!("{it:?}") == mark.value)
    }
}

impl PolicyCondition {
    /// Fails unless its words name the columns that they did. `columns_of` gives those of a source now.
    pub(super) fn check_columns<'a>(
        &self,
        table: &Schema,
        columns_of: impl Fn(&str) -> Option<&'a Schema>,
    ) -> Result<()> {
        let is_same = |source: &PolicySource| {
            columns_of(&source.full_name).is_none_or(|now| {
                let is_column = |word: &&String| now.index_of(word).is_ok();
                BTreeSet::from_iter(self.words.iter().filter(is_column))
                    == BTreeSet::from_iter(&source.columns)
            })
        };
        match self.columns.iter().all(|it| table.index_of(it).is_ok())
            && self.sources.iter().all(is_same)
        {
            true => Ok(()),
            false => Err(outdated_policy("a column")),
        }
    }
}

/// It names nothing, so it can be shown to any reader.
pub fn outdated_policy(what: &str) -> Error {
    let message = format!("a row policy names {what} that has been added, dropped or replaced");
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("The owner of its table can give it its condition again, with ALTER POLICY.")
}

/// The `conditions` of a [`RowFilter`] as one.
pub(super) fn combined(conditions: Vec<Vec<Expr>>) -> Expr {
    let joined = |parts: Vec<Expr>, op: BinaryOperator| {
        let of_none = Expr::value(Value::Boolean(op == BinaryOperator::And));
        let parts = parts.into_iter().map(|it| Expr::Nested(it.into()));
        let pair = |left: Expr, right: Expr| Expr::BinaryOp {
            left: left.into(),
            op: op.clone(),
            right: right.into(),
        };
        parts.reduce(pair).unwrap_or(of_none)
    };
    let lists = conditions.into_iter().map(|any| joined(any, BinaryOperator::Or));
    joined(lists.collect(), BinaryOperator::And)
}
