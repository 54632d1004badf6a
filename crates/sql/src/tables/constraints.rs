//! Keys and lengths of a stored table: how `CREATE TABLE` gives them, and how a write keeps them.
//!
//! A write checks its keys against each other and against the rows that it has pinned. It commits only
//! if no other has added rows since, and otherwise checks its keys against those.

use datafusion::common::{Column, JoinType, Result as PlanResult};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, ident, lit};
use datafusion::sql::sqlparser::ast::{
    self, ColumnOption, ConstraintCharacteristics, CreateTable, IndexColumn, NullsDistinctOption,
    TableConstraint,
};
use itertools::Itertools;
use pivotwell_dialect::{CHECK_UNIQUE, folded};
use pivotwell_protocol::{Error, Result, SqlState};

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

/// To defer a check would change nothing, since no later statement can remove a row.
fn is_enforced(characteristics: &Option<ConstraintCharacteristics>) -> bool {
    characteristics.is_none_or(|it| it.enforced != Some(false))
}

/// `rows`, which fail if a value of `key` is twice among them, or is also among the `existing` rows.
/// Both have the table's columns, and `names` are those of the key's.
pub fn unique(
    rows: LogicalPlan,
    existing: Option<&LogicalPlan>,
    key: &[usize],
    names: String,
) -> PlanResult<LogicalPlan> {
    const COPIES: &str = "copies of the key";
    let all = rows.schema().columns();
    let parts = key.iter().map(|&at| Expr::Column(all[at].clone())).collect_vec();
    let mut copies = WindowFunction::new(count_udaf(), vec![lit(1_i64)]);
    copies.params.partition_by = parts.clone();
    let mut plan = LogicalPlanBuilder::from(rows).window([Expr::from(copies).alias(COPIES)])?;
    let mut is_repeated = ident(COPIES).gt(lit(1_i64));
    if let Some(existing) = existing {
        let name = |part: usize| format!("existing {part}");
        let columns = key.iter().map(|&at| Column::from(existing.schema().qualified_field(at)));
        let named = columns.enumerate().map(|(part, it)| Expr::Column(it).alias(name(part)));
        let existing = LogicalPlanBuilder::from(existing.clone()).project(named)?.build()?;
        let equal = parts.iter().enumerate().map(|(part, new)| new.clone().eq(ident(name(part))));
        plan = plan.join_on(existing, JoinType::Left, equal)?;
        is_repeated = is_repeated.or(ident(name(0)).is_not_null());
    }
    let check = CHECK_UNIQUE.call([vec![is_repeated, lit(names)], parts].concat());
    plan.filter(check)?.project(all.into_iter().map(Expr::Column))?.build()
}
