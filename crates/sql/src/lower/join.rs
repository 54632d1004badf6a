//! Joins. Those that preserve the right input are mirrored, and every equality between the two
//! sides becomes a key, wherever the plan had it.

use arrow::datatypes::DataType;
use datafusion::common::{Column, NullEquality, Result, not_impl_err};
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;
use datafusion::logical_expr::utils::{can_hash, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Join, JoinType as Logical, Operator, binary_expr, ident,
};
use itertools::Itertools;
use pivotwell_dialect::first_match_order;
use pivotwell_executor::compile::searchable;
use pivotwell_planner::query::{Equality, JoinType, Nearest, Relation};
use pivotwell_protocol::{ColumnId, ExprId, Value};

use super::definitions::{Definitions, as_column, columns_of};
use super::{Lowering, Node, project, resolve};
use crate::selectivity::Profile;

impl Lowering {
    pub(super) fn join(&mut self, join: &Join) -> Result<Node> {
        if join.null_aware {
            return not_impl_err!("this form of NOT IN is not supported");
        }
        let (mut left, mut right) = (self.lower(&join.left)?, self.lower(&join.right)?);
        let conjuncts = strengthen(condition(join, &left, &right)?);
        let (kind, columns) = self.output(join.join_type, &left.columns, &right.columns)?;
        if matches!(
            join.join_type,
            Logical::Right | Logical::RightSemi | Logical::RightAnti | Logical::RightMark
        ) {
            std::mem::swap(&mut left, &mut right);
        }
        let (mut keys, mut residual) = (Vec::new(), Vec::new());
        for conjunct in conjuncts.into_iter().unique() {
            match self.key(&conjunct, &mut left, &mut right)? {
                Some(key) if keys.contains(&key) => {}
                Some(key) => keys.push(key),
                None => residual.push(self.definitions.predicate(conjunct)?),
            }
        }
        let Definitions { program, exprs, .. } = &mut self.definitions;
        for id in &residual {
            let read = exprs[id.index()].columns.iter();
            let (of_left, of_right): (Vec<_>, Vec<_>) =
                read.partition(|id| left.columns.contains(id));
            let (probe, build) = (program.schema(&of_left)?, program.schema(&of_right)?);
            exprs[id.index()].is_searchable =
                searchable(&[program.expr(*id)?], &probe, &build)?.is_some();
        }
        if let Some((id, nearest)) = self.nearest(kind, &residual, &left.columns) {
            self.definitions.exprs[id.index()].nearest = Some(nearest);
        }
        for key in keys.iter().filter(|key| !key.null_safe) {
            if matches!(kind, JoinType::Inner | JoinType::Semi) {
                self.drop_nulls(&mut left.relation, key.left)?;
            }
            if kind != JoinType::Full {
                self.drop_nulls(&mut right.relation, key.right)?;
            }
        }
        let (left, right) = (Box::new(left.relation), Box::new(right.relation));
        Ok(Node { relation: Relation::Join { kind, left, right, keys, residual }, columns })
    }

    /// The inequality of a join in which each `left` row needs only the nearest row that meets it.
    fn nearest(
        &self,
        kind: JoinType,
        residual: &[ExprId],
        left: &[ColumnId],
    ) -> Option<(ExprId, Nearest)> {
        let program = &self.definitions.program;
        let order_in = |id: &ExprId| first_match_order(program.expr(*id).ok()?);
        let test = *residual.iter().filter(|id| order_in(id).is_none()).exactly_one().ok()?;
        let Expr::BinaryExpr(pair) = program.expr(test).ok()? else { return None };
        let [lesser, greater] = match pair.op {
            Operator::Lt | Operator::LtEq => [as_column(&pair.left)?, as_column(&pair.right)?],
            Operator::Gt | Operator::GtEq => [as_column(&pair.right)?, as_column(&pair.left)?],
            _ => return None,
        };
        let descending = left.contains(&lesser);
        let (asked, candidate) = if descending { (lesser, greater) } else { (greater, lesser) };
        let needs_no_other = match residual.iter().find_map(order_in) {
            Some(order) => order
                .first()
                .is_some_and(|it| as_column(&it.expr) == Some(candidate) && it.asc == descending),
            None => matches!(kind, JoinType::Semi | JoinType::Anti | JoinType::Mark(_)),
        };
        let own_type = program.data_type(asked).ok()?;
        let sorts_as_it_compares = own_type == program.data_type(candidate).ok()?
            && (own_type.is_integer()
                || own_type.is_decimal()
                || own_type.is_string()
                || matches!(own_type, DataType::Date32 | DataType::Timestamp(..)));
        let is_between_sides = left.contains(&asked) && !left.contains(&candidate);
        (needs_no_other && sorts_as_it_compares && is_between_sides)
            .then_some((test, Nearest { asked, candidate, descending }))
    }

    /// Has the scan of a key that is often NULL drop those rows, which the join would drop anyway.
    fn drop_nulls(&mut self, relation: &mut Relation, key: ColumnId) -> Result<()> {
        const OFTEN: f64 = 0.1;
        let null_share = self.definitions.columns[key.index()].null_share;
        match relation {
            _ if null_share < OFTEN => {}
            Relation::Scan { fields, filters, selectivity, .. }
                if fields.iter().any(|field| field.1 == key) =>
            {
                filters.push(self.definitions.predicate(ident(key.to_string()).is_not_null())?);
                *selectivity *= (1.0 - null_share).max(1e-3);
                self.definitions.columns[key.index()].null_share = 0.0;
            }
            Relation::Filter { input, .. } | Relation::Project { input, .. } => {
                self.drop_nulls(input, key)?
            }
            Relation::Join { kind, left, right, .. } if *kind != JoinType::Full => {
                self.drop_nulls(left, key)?;
                if *kind == JoinType::Inner {
                    self.drop_nulls(right, key)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The kind of the join once mirrored, and its columns in the order of the plan's fields.
    fn output(
        &mut self,
        kind: Logical,
        left: &[ColumnId],
        right: &[ColumnId],
    ) -> Result<(JoinType, Vec<ColumnId>)> {
        let mut marked = |side: &[ColumnId]| {
            let profile = Profile::of_type(&DataType::Boolean);
            let mark = self.definitions.column("matched", &DataType::Boolean, profile)?;
            Result::<_>::Ok((JoinType::Mark(mark), [side, &[mark]].concat()))
        };
        Ok(match kind {
            Logical::Inner => (JoinType::Inner, [left, right].concat()),
            Logical::Full => (JoinType::Full, [left, right].concat()),
            Logical::Left | Logical::Right => (JoinType::Left, [left, right].concat()),
            Logical::LeftSemi => (JoinType::Semi, left.to_vec()),
            Logical::RightSemi => (JoinType::Semi, right.to_vec()),
            Logical::LeftAnti => (JoinType::Anti, left.to_vec()),
            Logical::RightAnti => (JoinType::Anti, right.to_vec()),
            Logical::LeftMark => marked(left)?,
            Logical::RightMark => marked(right)?,
        })
    }

    /// The conjunct as a key, if it equates a value of each side. The sides gain what it computes.
    fn key(
        &mut self,
        conjunct: &Expr,
        left: &mut Node,
        right: &mut Node,
    ) -> Result<Option<Equality>> {
        let Expr::BinaryExpr(BinaryExpr { left: a, op, right: b }) = conjunct else {
            return Ok(None);
        };
        if !matches!(op, Operator::Eq | Operator::IsNotDistinctFrom) || conjunct.is_volatile() {
            return Ok(None);
        }
        let reads_only = |expr: &Expr, side: &Node| {
            let columns = columns_of(expr);
            !columns.is_empty() && columns.iter().all(|id| side.columns.contains(id))
        };
        let mut orders = [(a, b), (b, a)].into_iter();
        let Some((a, b)) = orders.find(|(a, b)| reads_only(a, left) && reads_only(b, right)) else {
            return Ok(None);
        };
        let types = (self.definitions.type_of(a)?, self.definitions.type_of(b)?);
        let common = comparison_coercion(&types.0, &types.1);
        let Some(common) = common.filter(|common| can_hash(common) && !common.is_null()) else {
            return Ok(None);
        };
        Ok(Some(Equality {
            left: self.key_column(a, &common, left)?,
            right: self.key_column(b, &common, right)?,
            null_safe: *op == Operator::IsNotDistinctFrom,
        }))
    }

    fn key_column(&mut self, key: &Expr, as_type: &DataType, side: &mut Node) -> Result<ColumnId> {
        let mut computed = Vec::new();
        let id = self.definitions.compute(key.clone(), Some(as_type), &mut computed)?;
        if let [(_, Value::Expr(expr))] = computed[..] {
            let expr = &self.definitions.exprs[expr.index()];
            let empty = Relation::Union { inputs: Vec::new(), columns: Vec::new() };
            let input = std::mem::replace(&mut side.relation, empty);
            side.relation = match expr.fallible {
                true => extend(input, computed),
                false => extend_lowest(input, computed, &expr.columns),
            };
        }
        Ok(id)
    }
}

/// All conjuncts of the join's condition.
fn condition(join: &Join, left: &Node, right: &Node) -> Result<Vec<Expr>> {
    let (left_schema, right_schema) = (join.left.schema(), join.right.schema());
    let equals = match join.null_equality {
        NullEquality::NullEqualsNothing => Operator::Eq,
        NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
    };
    let mut conjuncts = Vec::new();
    for (a, b) in &join.on {
        let (a, b) = (left.resolve(a, left_schema)?, right.resolve(b, right_schema)?);
        conjuncts.push(binary_expr(a, equals, b));
    }
    if let Some(filter) = &join.filter {
        // A field under the very name is preferred to one that the name only could mean.
        let id_of = |column: &Column| {
            let exact = |schema: &datafusion::common::DFSchema| {
                schema.iter().position(|(relation, field)| {
                    relation == column.relation.as_ref() && *field.name() == column.name
                })
            };
            let found = (exact(left_schema).map(|at| left.columns[at]))
                .or_else(|| exact(right_schema).map(|at| right.columns[at]))
                .or_else(|| left_schema.maybe_index_of_column(column).map(|at| left.columns[at]));
            found.map_or_else(|| Ok(right.columns[right_schema.index_of_column(column)?]), Ok)
        };
        conjuncts.extend(split_conjunction_owned(resolve(filter, id_of)?));
    }
    Ok(conjuncts)
}

/// A null-safe equality of a value that must not be NULL is a plain one, which lets NULL keys be
/// dropped early. A logical join with keys of both kinds can say it only the long way.
fn strengthen(mut conjuncts: Vec<Expr>) -> Vec<Expr> {
    let tests = conjuncts.iter().filter(|it| matches!(it, Expr::IsNotNull(_)) && !it.is_volatile());
    let tests = tests.cloned().collect_vec();
    let mut implied = Vec::new();
    for conjunct in &mut conjuncts {
        if let Expr::BinaryExpr(BinaryExpr { left, op: op @ Operator::IsNotDistinctFrom, right }) =
            conjunct
        {
            let own = [left, right].map(|side| Expr::IsNotNull(side.clone()));
            if own.iter().any(|test| tests.contains(test)) {
                *op = Operator::Eq;
                implied.extend(own);
            }
        }
    }
    conjuncts.retain(|conjunct| !implied.contains(conjunct));
    conjuncts
}

fn extend(input: Relation, computed: Vec<(ColumnId, Value)>) -> Relation {
    let kept = yielded(&input);
    project(input, &kept, computed)
}

/// Computes a key on the smallest input of a tree of joins whose rows carry the columns that it
/// `reads` unchanged to the top. That leaves the join graph in one piece.
#[recursive::recursive]
fn extend_lowest(tree: Relation, computed: Vec<(ColumnId, Value)>, reads: &[ColumnId]) -> Relation {
    let has_all = |input: &Relation| {
        let own = yielded(input);
        reads.iter().all(|id| own.contains(id))
    };
    let below = |input: Relation, computed| Box::new(extend_lowest(input, computed, reads));
    match tree {
        Relation::Join { kind, left, right, keys, residual }
            if kind != JoinType::Full && has_all(&left) =>
        {
            Relation::Join { kind, left: below(*left, computed), right, keys, residual }
        }
        Relation::Join { kind: kind @ JoinType::Inner, left, right, keys, residual }
            if has_all(&right) =>
        {
            Relation::Join { kind, left, right: below(*right, computed), keys, residual }
        }
        Relation::Filter { input, predicate } if is_join(&input) => {
            Relation::Filter { input: below(*input, computed), predicate }
        }
        other => extend(other, computed),
    }
}

fn is_join(mut relation: &Relation) -> bool {
    while let Relation::Filter { input, .. } = relation {
        relation = input;
    }
    matches!(relation, Relation::Join { .. })
}

/// Every column that a relation yields.
#[recursive::recursive]
pub(super) fn yielded(relation: &Relation) -> Vec<ColumnId> {
    match relation {
        Relation::Scan { fields, .. } => fields.iter().map(|field| field.1).collect(),
        Relation::Filter { input, .. }
        | Relation::Sort { input, .. }
        | Relation::Limit { input, .. } => yielded(input),
        Relation::Project { columns, .. } => columns.iter().map(|column| column.0).collect(),
        Relation::Join { kind, left, right, .. } => match kind {
            JoinType::Semi | JoinType::Anti => yielded(left),
            JoinType::Mark(mark) => [yielded(left), vec![*mark]].concat(),
            _ => [yielded(left), yielded(right)].concat(),
        },
        Relation::Aggregate { aggregate, .. } => {
            let outputs = aggregate.calls.iter().map(|call| call.output);
            aggregate.group().iter().copied().chain(outputs).collect()
        }
        Relation::Window { input, window, .. } => {
            yielded(input).into_iter().chain(window.calls.iter().map(|call| call.0)).collect()
        }
        Relation::Unnest { input, lists, .. } => {
            let replace = |id| lists.iter().find(|list| list.list == id).map_or(id, |l| l.element);
            yielded(input).into_iter().map(replace).collect()
        }
        Relation::Union { columns, .. } | Relation::Recursive { columns, .. } => columns.clone(),
        Relation::Shared { columns, .. } | Relation::LastRound { columns } => {
            columns.iter().map(|column| column.0).collect()
        }
    }
}
