//! Keys and lengths of a stored table: how `CREATE TABLE` gives them, and how a write keeps them.
//!
//! A write checks its keys against each other and against the rows that it has pinned. It commits only
//! if no rows that others have added since can have its keys, and otherwise checks its keys against those.

use datafusion::common::{JoinType, Result as PlanResult};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, ident, lit, when};
use datafusion::sql::sqlparser::ast::{
    self, ColumnOption, ConstraintCharacteristics, CreateTable, IndexColumn, NullsDistinctOption,
    TableConstraint,
};
use itertools::Itertools;
use pivotwell_dialect::algebra::{columns, filter, join, project};
use pivotwell_dialect::{CHECK_UNIQUE, folded};
use pivotwell_protocol::{Error, Result, SqlState};

const LAST_EXISTING: &str = "last existing";

pub fn of(create: &CreateTable) -> Result<Keys> {
    let position = |key: &IndexColumn| {
        let ast::Expr::Identifier(name) = &key.column.expr else {
            return Err(Error::unsupported("an expression in a key"));
        };
        create.columns.iter().position(|it| folded(&it.name) == folded(name)).ok_or_else(|| {
            Error::new(
                SqlState::UNDEFINED_COLUMN,
                format!("column {name} named in key does not exist"),
            )
        })
    };
    let mut keys = Keys::default();
    for (at, column) in create.columns.iter().enumerate() {
        for option in &column.options {
            match &option.option {
                ColumnOption::PrimaryKey(key) => keys.add_primary(key, &option.name, vec![at]),
                ColumnOption::Unique(key) => keys.add_unique(key, &option.name, vec![at])?,
                ColumnOption::ForeignKey(key) => check_foreign(key)?,
                _ => {}
            }
        }
    }
    for constraint in &create.constraints {
        match constraint {
            TableConstraint::PrimaryKey(key) => {
                keys.add_primary(key, &key.name, key.columns.iter().map(position).try_collect()?)
            }
            TableConstraint::Unique(key) => {
                keys.add_unique(key, &key.name, key.columns.iter().map(position).try_collect()?)?
            }
            TableConstraint::ForeignKey(key) => check_foreign(key)?,
            TableConstraint::Check(_) => {}
            other => return Err(Error::unsupported(format!("the constraint {other}"))),
        }
    }
    Ok(keys)
}

#[derive(Default)]
pub struct Keys {
    /// The positions of each enforced key's columns, and its name.
    pub unique: Vec<(Vec<usize>, Option<String>)>,
    /// The positions of the primary key's columns.
    pub primary: Vec<usize>,
}

impl Keys {
    fn add_primary(
        &mut self,
        key: &ast::PrimaryKeyConstraint,
        name: &Option<ast::Ident>,
        columns: Vec<usize>,
    ) {
        self.primary.extend(&columns);
        if is_enforced(&key.characteristics) {
            let own = self.name_of(columns);
            *own = name.as_ref().map(folded).or(own.take());
        }
    }

    fn add_unique(
        &mut self,
        key: &ast::UniqueConstraint,
        name: &Option<ast::Ident>,
        columns: Vec<usize>,
    ) -> Result<()> {
        if key.nulls_distinct == NullsDistinctOption::NotDistinct {
            return Err(Error::unsupported("NULLS NOT DISTINCT"));
        }
        if is_enforced(&key.characteristics) {
            let own = self.name_of(columns);
            *own = own.take().or(name.as_ref().map(folded));
        }
        Ok(())
    }

    /// Adds the key, unless it has been given already.
    fn name_of(&mut self, columns: Vec<usize>) -> &mut Option<String> {
        let at = self.unique.iter().position(|it| it.0 == columns).unwrap_or_else(|| {
            self.unique.push((columns, None));
            self.unique.len() - 1
        });
        &mut self.unique[at].1
    }
}

fn check_foreign(key: &ast::ForeignKeyConstraint) -> Result<()> {
    match is_enforced(&key.characteristics) {
        true => Err(Error::unsupported("enforcing a foreign key")
            .with_hint("Leave it out, or write NOT ENFORCED after it.")),
        false => Ok(()),
    }
}

/// A key that is declared deferrable is checked at the end of each statement, like any other.
fn is_enforced(characteristics: &Option<ConstraintCharacteristics>) -> bool {
    characteristics.is_none_or(|it| it.enforced != Some(false))
}

/// The values of one key in the rows of a write.
pub struct KeyCheck {
    pub parts: Vec<Expr>,
    /// Of the key's columns, for the error.
    pub names: String,
    /// Whether a row is stored, if not all are.
    pub is_stored: Option<Expr>,
    /// Whether a row's key is new, if some keep the one that they had.
    pub is_new: Option<Expr>,
}

/// `rows`, with a column under this `name` that counts the values of `counted` among the rows with equal `parts`.
pub fn with_count(
    rows: LogicalPlan,
    counted: Expr,
    parts: Vec<Expr>,
    name: &str,
) -> PlanResult<LogicalPlan> {
    let mut count = WindowFunction::new(count_udaf(), vec![counted]);
    count.params.partition_by = parts;
    LogicalPlanBuilder::from(rows).window([Expr::from(count).alias(name)])?.build()
}

/// `value` where the `condition` holds, if there is one, and NULL elsewhere.
pub fn only_if(condition: Option<&Expr>, value: Expr) -> PlanResult<Expr> {
    condition.cloned().map_or(Ok(value.clone()), |condition| when(condition, value).end())
}

/// Joins `rows` to the `existing` row whose `key` equals their `parts`, if there is one. Also returns the test
/// for that. The last column of `existing` is kept, as [`LAST_EXISTING`].
pub fn join_existing(
    rows: LogicalPlan,
    parts: impl IntoIterator<Item = Expr>,
    existing: &LogicalPlan,
    key: &[usize],
) -> PlanResult<(LogicalPlan, Expr)> {
    let (name, all) = (|part: usize| format!("existing {part}"), columns(existing.schema()));
    let named = key.iter().enumerate().map(|(part, &at)| all[at].clone().alias(name(part)));
    let last = all.last().map(|it| it.clone().alias(LAST_EXISTING));
    let existing = project(existing.clone(), named.chain(last).collect())?;
    let equal = parts.into_iter().enumerate().map(|(part, new)| new.eq(ident(name(part))));
    Ok((join(rows, JoinType::Left, existing, equal.collect())?, ident(name(0)).is_not_null()))
}

/// `rows`, which fail if a new value of `key` is twice among them, or is also among the `existing` rows.
///
/// `vacated` has the positions of the existing rows that give up their key. If it is given, the last column
/// of `existing` has their positions.
pub fn unique(
    rows: LogicalPlan,
    KeyCheck { parts, names, is_stored, is_new }: KeyCheck,
    (existing, key): (Option<&LogicalPlan>, &[usize]),
    vacated: Option<LogicalPlan>,
) -> PlanResult<LogicalPlan> {
    const COPIES: &str = "copies of the key";
    let all = columns(rows.schema());
    let mut plan =
        with_count(rows, only_if(is_stored.as_ref(), lit(1_i64))?, parts.clone(), COPIES)?;
    let mut is_repeated = ident(COPIES).gt(lit(1_i64));
    if let Some(existing) = existing {
        let new: Vec<_> =
            parts.iter().map(|it| only_if(is_new.as_ref(), it.clone())).try_collect()?;
        let mut is_taken;
        (plan, is_taken) = join_existing(plan, new, existing, key)?;
        if let Some(vacated) = vacated {
            let position = columns(vacated.schema()).remove(0);
            let is_same = ident(LAST_EXISTING).eq(position.clone());
            plan = join(plan, JoinType::Left, vacated, vec![is_same])?;
            is_taken = is_taken.and(position.is_null());
        }
        is_repeated = is_repeated.or(is_taken);
    }
    let is_repeated = is_new.into_iter().fold(is_repeated, Expr::and);
    let check = CHECK_UNIQUE.call([vec![is_repeated, lit(names)], parts].concat());
    project(filter(plan, vec![check]), all)
}
