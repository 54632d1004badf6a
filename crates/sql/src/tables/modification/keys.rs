//! Keeps a table's keys unique under a [`Modification`], and carries out `ON CONFLICT DO NOTHING`.
//!
//! Keys are checked as they are at the end of the statement, so `SET id = id + 1` never clashes with itself.

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, ident, lit};
use itertools::Itertools;
use pivotwell_dialect::algebra::{columns, filter, number_rows, project};
use pivotwell_dialect::{CHECK_CHANGE, compute_once};

use super::plan::{NEW, ORDINAL, POSITION, PROPOSED};
use super::{Action, Effect, Modification, Verb};
use crate::tables::constraints::{KeyCheck, join_existing, only_if, unique, with_count};

/// Each settles the first two rows of a chain in which each row shares some key with the one before.
const ROUNDS_FOR_SEVERAL_KEYS: usize = 3;

impl Modification {
    /// `rows` are changes. They fail if one would repeat a key.
    pub(super) fn check_keys(
        &self,
        mut rows: LogicalPlan,
        existing: Option<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let is_settled = |key: &Vec<usize>| self.arbiters.contains(key) && !self.updates(key);
        let keys = self.keys_set().filter(|key| !is_settled(key)).collect_vec();
        let vacates = |action: &Action, key: &[usize]| {
            action.effect == Effect::Delete || action.effect == Effect::Update && action.sets(key)
        };
        let is_vacated = |key: &[usize]| self.actions.iter().any(|action| vacates(action, key));
        let mut existing = existing;
        if keys.iter().any(|key| is_vacated(key)) {
            rows = compute_once(rows, "changes")?;
            existing = existing.map(|it| self.with_old_rows(it)).transpose()?;
        }
        let changes = rows.clone();
        keys.into_iter().try_fold(rows, |rows, key| {
            let vacated = is_vacated(key).then(|| {
                let vacating = Vec::from_iter(self.takes(|action| vacates(action, key)));
                project(filter(changes.clone(), vacating), vec![ident(POSITION).alias("__vacated")])
            });
            let check = KeyCheck {
                is_stored: self.takes(Action::stores),
                is_new: self.takes(|action| action.sets(key)),
                ..self.target.key_check(key, &self.hidden(NEW))
            };
            unique(rows, check, (existing.as_ref(), key), vacated.transpose()?)
        })
    }

    fn updates(&self, key: &[usize]) -> bool {
        self.actions.iter().any(|it| it.effect == Effect::Update && it.sets(key))
    }

    /// `rows` are changes. The coordinator also finds an old row that two of them name, but a repeated key
    /// would fail the query before that, with another error.
    pub(super) fn check_each_row_changed_once(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        if self.is_upsert() {
            let proposed = self.target.key_check(&self.arbiters[0], &self.hidden(PROPOSED));
            self.check_changed_once(rows, proposed.parts)
        } else if self.verb == Verb::Merge && self.keys_set().any(|key| self.updates(key)) {
            self.check_changed_once(rows, vec![ident(POSITION)])
        } else {
            Ok(rows)
        }
    }

    /// `rows`, which fail with 21000 if two have the same `identity`.
    fn check_changed_once(&self, rows: LogicalPlan, identity: Vec<Expr>) -> Result<LogicalPlan> {
        const CHANGES: &str = "__changes of the row";
        let is_repeated = ident(CHANGES).gt(lit(1_i64)).and(!has_null(&identity));
        let check = CHECK_CHANGE.call(vec![is_repeated, lit(self.verb.second_change().message)]);
        Ok(filter(with_count(rows, lit(1_i64), identity, CHANGES)?, vec![check]))
    }

    /// The `proposed` rows that repeat no arbiter of an `existing` row, or of an earlier one that is inserted.
    /// After the table's columns they may have their [`ORDINAL`], and must if there are several arbiters.
    pub(super) fn without_conflicts(
        &self,
        proposed: LogicalPlan,
        existing: Option<&LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let Some(existing) = existing.filter(|_| !self.arbiters.is_empty()) else {
            return Ok(proposed);
        };
        let (values, mut rows) = (columns(proposed.schema()), proposed);
        let order = Vec::from_iter(
            values.get(self.width()).map(|ordinal| ordinal.clone().sort(true, false)),
        );
        let keys =
            self.arbiters.iter().map(|key| self.target.key_check(key, &values).parts).collect_vec();
        for (key, parts) in self.arbiters.iter().zip(&keys) {
            let own = columns(rows.schema());
            let (joined, is_taken) = join_existing(rows, parts.clone(), existing, key)?;
            rows = project(filter(joined, vec![!is_taken]), own)?;
        }
        rows = match &keys[..] {
            [parts] => {
                const RANK: &str = "__rank";
                let is_first = ident(RANK).eq(lit(1_i64)).or(has_null(parts));
                filter(number_rows(rows, parts.clone(), order, RANK)?, vec![is_first])
            }
            several => first_of_each_key(rows, several)?,
        };
        project(rows, values)
    }
}

/// The rows that would be inserted if they were tried in the order of their [`ORDINAL`].
///
/// A row that is the first with each of its `keys` is inserted. One that shares a key with such a row is
/// skipped, and so no longer stands in the way of later ones.
fn first_of_each_key(mut rows: LogicalPlan, keys: &[Vec<Expr>]) -> Result<LogicalPlan> {
    let own = columns(rows.schema());
    let ranked = |mut rows| {
        let mut is_first = lit(true);
        for (at, parts) in keys.iter().enumerate() {
            let rank = format!("__rank {at}");
            rows = number_rows(rows, parts.clone(), vec![ident(ORDINAL).sort(true, false)], &rank)?;
            is_first = is_first.and(ident(rank).eq(lit(1_i64)).or(has_null(parts)));
        }
        Result::<_>::Ok((rows, is_first))
    };
    for _ in 0..ROUNDS_FOR_SEVERAL_KEYS {
        let (is_first, mut is_unopposed);
        ((rows, is_first), is_unopposed) = (ranked(rows)?, lit(true));
        for (at, parts) in keys.iter().enumerate().rev() {
            let inserted = format!("__inserted {at}");
            rows =
                with_count(rows, only_if(Some(&is_first), lit(1_i64))?, parts.clone(), &inserted)?;
            is_unopposed = is_unopposed.and(ident(inserted).eq(lit(0_i64)).or(has_null(parts)));
        }
        rows = project(filter(rows, vec![is_first.or(is_unopposed)]), own.clone())?;
    }
    let (rows, is_first) = ranked(rows)?;
    let message =
        "too many new rows conflict with each other on different keys: insert fewer at a time";
    Ok(filter(rows, vec![CHECK_CHANGE.call(vec![!is_first, lit(message)])]))
}

fn has_null(parts: &[Expr]) -> Expr {
    parts.iter().cloned().map(Expr::is_null).reduce(Expr::or).unwrap_or(lit(false))
}
