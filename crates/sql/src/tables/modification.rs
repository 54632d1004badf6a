//! `UPDATE`, `DELETE`, `MERGE`, and `INSERT` with `ON CONFLICT` or `RETURNING`.
//!
//! Each is an ordinary query whose rows are [changes](pivotwell_executor::compile::changes):
//!
//! 1. [`syntax`] makes a `SELECT` of all the statement's expressions, with the table first in its `FROM`, and a
//!    list of [`Action`]s. The query is bound like any other, so names and rights are those of a `SELECT`.
//! 2. [`plan`] adds what no statement can name, each row's position and its old values, and applies the actions.
//! 3. [`keys`] keeps the table's keys unique, and [`verdicts`] holds its rows to its policies.

mod keys;
mod plan;
mod syntax;
mod verdicts;

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast;
use pivotwell_catalog::Privilege;
use pivotwell_dialect::BaseType;
use pivotwell_executor::compile::changes::ChangeColumns;
use pivotwell_protocol::{Error, SqlState};
use serde::{Deserialize, Serialize};

pub use self::verdicts::Verdicts;
use super::Insertion;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verb {
    Insert,
    Update,
    Delete,
    Merge,
}

pub struct Modification {
    verb: Verb,
    /// Its table. It leaves to their defaults the columns whose default some action takes.
    pub target: Insertion,
    /// The rows that an `INSERT` proposes.
    pub proposed: Option<(Insertion, Box<ast::Query>)>,
    /// Its select list has the items that the actions refer to, and then those of `RETURNING`.
    pub query: Box<ast::Query>,
    /// The type that each item before `RETURNING` must have.
    pub item_types: Vec<(DataType, BaseType)>,
    privileges: Vec<Privilege>,
    /// A row takes the first that applies to it.
    actions: Vec<Action>,
    /// Whether `FROM` or `USING` may join one of the table's rows to several others.
    has_join: bool,
    /// The keys that `ON CONFLICT` is about.
    arbiters: Vec<Vec<usize>>,
    /// Whether `ON CONFLICT` names it, and so reads it.
    names_its_key: bool,
}

struct Action {
    rows: Match,
    /// An item of the query.
    condition: Option<usize>,
    effect: Effect,
    /// By the position of a column: the item of the query that it gets, or `None` for its default.
    values: BTreeMap<usize, Option<usize>>,
}

/// Which sides of the join between the table and the source a row has.
#[derive(Clone, Copy, PartialEq)]
enum Match {
    Both,
    OnlySource,
    OnlyTarget,
}

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Insert,
    Update,
    Delete,
    Nothing,
}

/// What the coordinator needs to know of a [`Modification`], beside its query.
#[derive(Clone, Serialize, Deserialize)]
pub struct Modifying {
    pub verb: Verb,
    pub columns: ChangeColumns,
    pub privileges: Vec<Privilege>,
    /// Whether a new row may have a key that its old row had not.
    pub sets_keys: bool,
    /// The positions of the columns in which a new row may have a value that its old row had not.
    pub new_columns: Vec<usize>,
}

impl Verb {
    /// What PostgreSQL puts before the count of rows.
    pub fn tag(self) -> &'static str {
        match self {
            Self::Insert => "INSERT 0",
            Self::Update => "UPDATE",
            Self::Delete => "DELETE",
            Self::Merge => "MERGE",
        }
    }

    /// For a statement that would change one row twice.
    pub fn second_change(self) -> Error {
        let command = if self == Self::Insert { "ON CONFLICT DO UPDATE" } else { self.tag() };
        let message = format!("{command} command cannot affect row a second time");
        Error::new(SqlState::CARDINALITY_VIOLATION, message)
            .with_hint("Ensure that not more than one source row matches any one target row.")
    }
}

impl Effect {
    fn privilege(self) -> Option<Privilege> {
        match self {
            Self::Insert => Some(Privilege::Insert),
            Self::Update => Some(Privilege::Update),
            Self::Delete => Some(Privilege::Delete),
            Self::Nothing => None,
        }
    }
}

impl Action {
    fn stores(&self) -> bool {
        matches!(self.effect, Effect::Insert | Effect::Update)
    }

    /// Whether its new row may have another value of `key` than its old row.
    fn sets(&self, key: &[usize]) -> bool {
        key.iter().any(|column| self.values.contains_key(column))
    }
}

impl Modification {
    /// The items before `RETURNING`, in the order in which PostgreSQL analyses them.
    pub fn items_as_analysed(&self) -> Vec<usize> {
        let mut items = Vec::from_iter(0..self.item_types.len());
        if self.verb == Verb::Insert {
            items.sort_by_key(|&item| self.actions.iter().any(|it| it.condition == Some(item)));
        }
        items
    }

    pub fn summary(&self) -> Modifying {
        let stores = self.actions.iter().any(Action::stores);
        let is_new = |column: &usize| {
            self.actions.iter().any(|it| it.effect == Effect::Insert || it.sets(&[*column]))
        };
        Modifying {
            verb: self.verb,
            columns: ChangeColumns { values: if stores { self.width() } else { 0 } },
            privileges: self.privileges.clone(),
            sets_keys: self.keys_set().next().is_some(),
            new_columns: (0..self.width()).filter(is_new).collect(),
        }
    }

    /// How many columns the table has.
    fn width(&self) -> usize {
        self.target.table.definition.schema.fields().len()
    }

    fn keys_set(&self) -> impl Iterator<Item = &Vec<usize>> {
        let keys = self.target.layout.constraints.keys.iter();
        keys.filter(|key| self.actions.iter().any(|action| action.sets(key)))
    }

    /// Whether it is an `INSERT … ON CONFLICT DO UPDATE`.
    fn is_upsert(&self) -> bool {
        self.verb == Verb::Insert && self.actions.len() > 1
    }
}
