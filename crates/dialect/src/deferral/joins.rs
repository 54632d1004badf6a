//! Joins. A condition that is only attempted can be tested anywhere, so it does not fix their order.
//!
//! A row whose key has failed cannot travel on, since it finds no partner. So the joins are computed
//! twice: for the rows that have a key, and for those that have none, which are usually no rows at all.
//! There the equality is a plain condition, and raises its error if a row gets that far.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::{Column, DFSchema, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Operator, binary_expr, lit, when};

use super::{CanFail, Deferral, Deferred, Place, first_of};
use crate::algebra::{
    any_node, balanced, columns, contains, extend, filter, map_inputs, named, refresh, take, union,
};
use crate::barrier::hidden_view;
use crate::functions::first_match::is_first_match;
use crate::functions::{Attempt, CHECKED};
use crate::subquery::{can_raise, is_correlation, is_domain, reads_correlation};
use crate::with::{can_vary, changes_each_round, computed_once};

/// Each key that is split off costs a copy of all its tree.
const MOST_SPLITS: usize = 2;
/// Where an error would tell of a hidden row, so do the items that keys are made of.
const MOST_SPLIT_ITEMS: usize = 8;

impl Deferral {
    pub(super) fn join(&mut self, mut node: Join, place: &Place) -> Result<Deferred> {
        use JoinType::{Full, Inner, Left, Right};
        let kind = node.join_type;
        let (mut left, mut right) = (place.below_test(), place.below_test());
        // What a correlated subquery yields need be no key, since the correlation is one.
        let has_correlation = node.on.iter().any(|(_, key)| reads_correlation(key));
        for (left_key, right_key) in &node.on {
            left.needed.extend(left_key.column_refs().into_iter().cloned());
            if !has_correlation || reads_correlation(right_key) {
                right.needed.extend(right_key.column_refs().into_iter().cloned());
            }
        }
        // The side that a subquery has become has rows that no outer row asks for.
        match is_domain(&node.right) {
            true => left.defers_rows |= kind == Inner,
            false => right.defers_rows |= is_correlation(&node.right),
        }
        let has_joins = has_join(&node.left) || has_join(&node.right);
        let (mut left, mut right) = (
            self.node(take(std::mem::take(&mut node.left)), &left)?,
            self.node(take(std::mem::take(&mut node.right)), &right)?,
        );
        let shows = |side: JoinType| {
            !matches!(side, JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark)
        };
        let mut unseen = vec![];
        for (side, _) in
            [(&mut left, kind), (&mut right, kind.swap())].into_iter().filter(|it| !shows(it.1))
        {
            unseen.extend(side.rows.drain(..).map(|it| CHECKED.call(vec![lit(true), it.into()])));
        }

        let pairs = Deferred {
            plan: crate::algebra::join(left.plan.clone(), Inner, right.plan.clone(), vec![])?,
            values: [left.values, right.values].concat(),
            rows: [left.rows, right.rows].concat(),
        };
        let mut conjuncts = node.filter.take().map(split_conjunction_owned).unwrap_or_default();
        let is_deferred = |key: &Expr| contains(key, |part| pairs.error_of(part).is_some());
        let (late, on): (Vec<_>, _) =
            node.on.drain(..).partition(|it| is_deferred(&it.0) || is_deferred(&it.1));
        conjuncts.extend(late.into_iter().map(|(left, right)| as_condition(&node, left, right)));
        node.on = on;
        // The order of a lookup is no test that could be attempted, so its keys raise their errors here.
        let order: Vec<_> = conjuncts.extract_if(.., |it| is_first_match(it)).collect();
        let (mut tests, mut fallible) = self.by_risk(&pairs, conjuncts)?;
        tests.extend(order.into_iter().map(|it| pairs.read(it)).collect::<Result<Vec<_>>>()?);
        let defers = place.defers_rows || place.is_hidden;
        let is_attempted = match kind {
            Inner => defers || has_joins,
            Left | Right | Full => place.defers_rows,
            _ => false,
        };
        let mut matched = vec![];
        if !is_attempted {
            tests.append(&mut fallible);
        } else if kind != Inner && !fallible.is_empty() {
            for side in [&mut left.plan, &mut right.plan] {
                let name = self.name("present");
                *side = extend(std::mem::take(side), vec![named(lit(true), &name)])?;
                matched.push(Expr::from(name));
            }
        }
        tests.extend(fallible.iter().cloned().map(|it| Attempt::MayHold.at(it)));
        tests.extend(unseen);
        (node.left, node.right) = (Arc::new(left.plan), Arc::new(right.plan));
        node.filter = balanced(tests, Expr::and);

        let mut joined = Deferred { plan: refresh(LogicalPlan::Join(node))?, ..pairs };
        joined.values.retain(|(_, error)| joined.plan.schema().has_column(error));
        // A padded row has met no condition.
        if let Some(matched) = balanced(matched, Expr::and) {
            let errors = first_of(fallible.drain(..).map(|it| Attempt::Error.at(it)));
            let name = self.name("error");
            let error = when(matched, errors.unwrap_or_default()).end()?;
            joined.plan = extend(joined.plan, vec![named(error, &name)])?;
            joined.rows.push(name);
        }
        if place.defers_rows {
            return self.with_errors(joined, fallible);
        }
        // Tested again, they drop no row. They only raise their errors.
        let again =
            fallible.into_iter().map(|it| CHECKED.call(vec![lit(true), Attempt::Error.at(it)]));
        joined.plan = filter(joined.plan, again.collect());
        Ok(joined.raise_rows())
    }
}

/// The equality of two keys, in a form that is not made a key again.
fn as_condition(join: &Join, left: Expr, right: Expr) -> Expr {
    let equals = match join.null_equality {
        NullEquality::NullEqualsNothing => Operator::Eq,
        NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
    };
    binary_expr(left, equals, right).is_true()
}

/// Whether the rows of the left side can be joined in parts.
fn is_linear(kind: JoinType) -> bool {
    use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi};
    matches!(kind, Inner | Left | LeftSemi | LeftAnti | LeftMark)
}

fn has_join(plan: &LogicalPlan) -> bool {
    any_node(plan, |node| matches!(node, LogicalPlan::Join(_)))
}

/// A tree of joins, as the union of copies in none of which a key can fail. `None` if it has no such key,
/// or if it has an input that the copies could not share, and that is too dear to compute twice.
pub(super) fn split_keys(
    tree: &LogicalPlan,
    can_fail: CanFail,
    is_hidden: bool,
) -> Result<Option<LogicalPlan>> {
    let mut top = tree;
    while let LogicalPlan::Filter(node) = top {
        top = &node.input;
    }
    let is_dear = |node: &LogicalPlan| match node {
        LogicalPlan::Unnest(_) => !is_hidden,
        LogicalPlan::RecursiveQuery(_) => true,
        _ => computed_once(node).is_some(),
    };
    if !matches!(top, LogicalPlan::Join(_)) || any_node(tree, is_dear) {
        return Ok(None);
    }
    let is_reluctant = !is_hidden && any_node(tree, |it| matches!(it, LogicalPlan::Aggregate(_)));
    let copy = |splits_items, failed| {
        let mut split = Split { can_fail, splits_items, is_reluctant, failed, keys: 0 };
        split.node(tree.clone()).map(|copy| (Arc::new(copy), split.keys))
    };
    // Each split turns all later ones into slow conditions in its copy, so the two kinds do not mix.
    let splits_items = is_hidden && copy(false, None)?.1 == 0;
    let copy = |failed| copy(splits_items, failed);
    let (main, keys) = copy(None)?;
    if keys == 0 || can_vary(tree) || changes_each_round(tree) {
        return Ok(None);
    }
    let copies = (0..keys).map(|key| Ok(copy(Some(key))?.0)).chain([Ok(main)]);
    union(copies.collect::<Result<_>>()?, &tree.schema().columns()).map(Some)
}

/// Makes one copy of a tree.
struct Split {
    can_fail: CanFail,
    splits_items: bool,
    /// The copies would share an aggregate, which no runtime filter can then reach.
    is_reluctant: bool,
    /// The copy has only the rows on which this key fails, and none on which an earlier one does.
    failed: Option<usize>,
    /// How many keys have been met.
    keys: usize,
}

impl Split {
    /// Goes only where the rows of an input can be joined in parts.
    #[recursive::recursive]
    fn node(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut join = match plan {
            LogicalPlan::Join(join) => join,
            LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_)
                if hidden_view(&plan).is_none() =>
            {
                return map_inputs(plan, |input| self.node(input));
            }
            other => return Ok(other),
        };
        let linear = [is_linear(join.join_type), is_linear(join.join_type.swap())];
        let mut sides = [&mut join.left, &mut join.right].map(|it| take(std::mem::take(it)));
        for (side, _) in sides.iter_mut().zip(linear).filter(|it| it.1) {
            *side = self.node(std::mem::take(side))?;
        }
        let (mut on, mut conditions) = (vec![], Vec::from_iter(join.filter.take()));
        for (left, right) in std::mem::take(&mut join.on) {
            let (mut keys, mut is_key) = ([left.clone(), right.clone()], true);
            for ((key, side), _) in keys.iter_mut().zip(&mut sides).zip(linear).filter(|it| it.1) {
                let met = self.keys;
                if self.splits_items {
                    *side = self.items(std::mem::take(side), &key.column_refs())?;
                }
                is_key &= self.keys == met || self.has_all_keys();
                if self.is_spent() || !self.is_worth_it(key, side) {
                    continue;
                }
                let error = Attempt::Error.at(key.clone());
                if self.failed == Some(self.keys) {
                    *side = filter(std::mem::take(side), vec![error.is_not_null()]);
                } else if !is_linear(join.join_type.swap())
                    || !is_linear(join.join_type)
                    || join.null_equality == NullEquality::NullEqualsNull
                {
                    // Here a missing key would not drop its row.
                    let has_key = self.failed.is_none_or(|failed| failed > self.keys);
                    *side = filter(
                        std::mem::take(side),
                        has_key.then(|| error.is_null()).into_iter().collect(),
                    );
                }
                *key = Attempt::Value.at(std::mem::take(key));
                self.keys += 1;
                is_key &= self.has_all_keys();
            }
            match is_key {
                true => on.push(keys.into()),
                false => conditions.push(as_condition(&join, left, right)),
            }
        }
        let [left, right] = sides.map(Arc::new);
        Ok(LogicalPlan::Join(Join {
            left,
            right,
            on,
            filter: balanced(conditions, Expr::and),
            ..join
        }))
    }

    /// Counts as keys the items of derived tables from which the `needed` columns of `plan` come.
    #[recursive::recursive]
    fn items(&mut self, plan: LogicalPlan, needed: &HashSet<&Column>) -> Result<LogicalPlan> {
        let is_needed: Vec<_> =
            plan.schema().columns().iter().map(|it| needed.contains(it)).collect();
        let sources = |values: &[Expr]| -> Vec<Column> {
            let needed = values.iter().zip(&is_needed).filter(|it| *it.1);
            needed.flat_map(|it| it.0.column_refs()).cloned().collect()
        };
        match plan {
            _ if !is_needed.contains(&true) || hidden_view(&plan).is_some() => Ok(plan),
            LogicalPlan::Filter(_) => map_inputs(plan, |input| self.items(input, needed)),
            LogicalPlan::SubqueryAlias(ref alias) => {
                let sources = sources(&columns(alias.input.schema()));
                map_inputs(plan, |input| self.items(input, &sources.iter().collect()))
            }
            LogicalPlan::Join(ref join) => {
                let mut kinds = [join.join_type, join.join_type.swap()].into_iter();
                map_inputs(plan, |side| match kinds.next().is_some_and(is_linear) {
                    true => self.items(side, needed),
                    false => Ok(side),
                })
            }
            LogicalPlan::Projection(mut select) => {
                let sources = sources(&select.expr);
                let mut rows = self.items(take(select.input), &sources.iter().collect())?;
                let items = select.expr.iter_mut().zip(select.schema.columns());
                for (item, name) in items.filter(|it| needed.contains(&it.1)) {
                    let (value, input) = (item.clone().unalias(), rows.schema());
                    if self.is_spent()
                        || !(self.can_fail)(&value, input)
                        || !contains(&value, |it| can_raise(it, input))
                    {
                        continue;
                    }
                    let error = Attempt::Error.at(value.clone());
                    let has_failed = self.failed == Some(self.keys);
                    self.keys += 1;
                    if has_failed {
                        rows = filter(rows, vec![error.is_not_null()]);
                    } else if self.has_all_keys() {
                        rows = filter(rows, vec![error.is_null()]);
                        *item = named(Attempt::Value.at(value), &name);
                    }
                }
                select.input = Arc::new(rows);
                Ok(LogicalPlan::Projection(select))
            }
            other => Ok(other),
        }
    }

    /// Whether no key that has been met fails on a row of this copy.
    fn has_all_keys(&self) -> bool {
        self.failed.is_none_or(|failed| failed >= self.keys)
    }

    fn is_spent(&self) -> bool {
        self.keys == if self.splits_items { MOST_SPLIT_ITEMS } else { MOST_SPLITS }
    }

    /// A key that can only overflow is split off only if it would keep a join in its place. Beside an
    /// aggregate, a key must both keep a join in its place and do more than overflow.
    fn is_worth_it(&self, key: &Expr, side: &LogicalPlan) -> bool {
        let input: &DFSchema = side.schema();
        if !(self.can_fail)(key, input) {
            return false;
        }
        let (pins_join, raises) = (has_join(side), contains(key, |it| can_raise(it, input)));
        if self.is_reluctant { pins_join && raises } else { pins_join || raises }
    }
}
