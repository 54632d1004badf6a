//! Constructors and traversals for plans, which every pass shares.
//!
//! The constructors resolve no names: their columns must be spelled as the input's schema does.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, JoinConstraint, JoinType, NullEquality, Result};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Aggregate, EmptyRelation, Expr, ExprSchemable, Filter, Join, LogicalPlan, Projection, SortExpr,
    Union, Values, Window,
};
use pivotwell_visit::{PlanWalks, TreeNode};

use crate::functions::{holds_plain_numeric, provisional_type};
use crate::typing::{common_type, is_quoted};

pub fn take(plan: Arc<LogicalPlan>) -> LogicalPlan {
    Arc::unwrap_or_clone(plan)
}

pub fn columns(schema: &DFSchema) -> Vec<Expr> {
    schema.iter().map(Expr::from).collect()
}

/// `expr`, under the qualifier and name of `column`.
pub fn named(expr: Expr, column: &Column) -> Expr {
    match expr.unalias() {
        Expr::Column(same) if same == *column => Expr::Column(same),
        other => other.alias_qualified(column.relation.clone(), &column.name),
    }
}

pub fn one_row() -> LogicalPlan {
    let schema = Arc::new(DFSchema::empty());
    LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, schema })
}

pub fn project(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}

/// All of the input's columns, and then `more`.
pub fn extend(input: LogicalPlan, more: Vec<Expr>) -> Result<LogicalPlan> {
    if more.is_empty() {
        return Ok(input);
    }
    let exprs = columns(input.schema()).into_iter().chain(more).collect();
    project(input, exprs)
}

/// Exactly the columns that `schema` names, which are among the input's.
pub fn narrow(input: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    if input.schema().columns() == schema.columns() {
        return Ok(input);
    }
    project(input, columns(schema))
}

pub fn filter(input: LogicalPlan, conjuncts: Vec<Expr>) -> LogicalPlan {
    match balanced(conjuncts, Expr::and) {
        Some(predicate) => LogicalPlan::Filter(Filter::new(predicate, Arc::new(input))),
        None => input,
    }
}

/// The keys are left in the condition, where predicate pushdown finds them.
pub fn join(
    left: LogicalPlan,
    kind: JoinType,
    right: LogicalPlan,
    conjuncts: Vec<Expr>,
) -> Result<LogicalPlan> {
    let (left, right, condition) = (left.into(), right.into(), balanced(conjuncts, Expr::and));
    let nulls = NullEquality::NullEqualsNothing;
    Join::try_new(left, right, vec![], condition, kind, JoinConstraint::On, nulls, false)
        .map(LogicalPlan::Join)
}

pub fn aggregate(input: LogicalPlan, groups: Vec<Expr>, calls: Vec<Expr>) -> Result<LogicalPlan> {
    Aggregate::try_new(Arc::new(input), groups, calls).map(LogicalPlan::Aggregate)
}

/// Adds a column called `name` that numbers the rows of each partition from 1.
pub fn number_rows(
    input: LogicalPlan,
    partition_by: Vec<Expr>,
    order_by: Vec<SortExpr>,
    name: &str,
) -> Result<LogicalPlan> {
    let mut call = WindowFunction::new(row_number_udwf(), vec![]);
    call.params.partition_by = partition_by;
    call.params.order_by = order_by;
    Window::try_new(vec![Expr::from(call).alias(name)], Arc::new(input)).map(LogicalPlan::Window)
}

/// `UNION ALL` of one or more inputs whose types agree, with columns named by `names`.
pub fn union(inputs: Vec<Arc<LogicalPlan>>, names: &[Column]) -> Result<LogicalPlan> {
    let fields = names.iter().enumerate().map(|(at, name)| {
        let nullable = inputs.iter().any(|input| input.schema().field(at).is_nullable());
        let mut field = inputs[0].schema().field(at).as_ref().clone();
        if inputs.iter().any(|input| input.schema().field(at).metadata() != field.metadata()) {
            field.metadata_mut().clear();
        }
        (name.relation.clone(), Arc::new(field.with_name(&name.name).with_nullable(nullable)))
    });
    let schema = Arc::new(DFSchema::new_with_metadata(fields.collect(), Default::default())?);
    Ok(LogicalPlan::Union(Union { inputs, schema }))
}

/// `VALUES`, of one or more rows. A column has the type in which its cells meet, if there is one.
pub fn values(values: Vec<Vec<Expr>>) -> Result<LogicalPlan> {
    let (no_columns, mut fields) = (DFSchema::empty(), vec![]);
    for at in 0..values.first().map_or(0, Vec::len) {
        let (mut common, mut nullable, mut cells) = (None, false, vec![]);
        for row in &values {
            let (_, cell) = row[at].to_field(&no_columns)?;
            if !is_quoted(&row[at]) && !cell.data_type().is_null() {
                let own = common.unwrap_or_else(|| cell.data_type().clone());
                common = common_type(&own, cell.data_type()).or(Some(own));
            }
            nullable |= cell.is_nullable();
            cells.push(cell);
        }
        let text = cells.iter().map(|cell| cell.data_type()).find(|it| !it.is_null());
        let mut data_type = common.or(text.cloned()).unwrap_or(DataType::Null);
        // Such cells have not been typed yet.
        if !cells.iter().any(|cell| holds_plain_numeric(cell.data_type())) {
            data_type = provisional_type(&data_type);
        }
        let field = Field::new(format!("column{}", at + 1), data_type, nullable);
        let mut marks = cells.iter().filter(|it| !it.data_type().is_null()).map(|it| it.metadata());
        let shared = marks.next().filter(|first| marks.all(|other| other == *first));
        fields.push(field.with_metadata(shared.cloned().unwrap_or_default()));
    }
    let schema = Arc::new(DFSchema::from_unqualified_fields(fields.into(), Default::default())?);
    Ok(LogicalPlan::Values(Values { schema, values }))
}

/// Derives a node's schema again, after its inputs or expressions have changed.
pub fn refresh(plan: LogicalPlan) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Union(Union { inputs, schema }) => union(inputs, &schema.columns()),
        other => other.recompute_schema(),
    }
}

/// Combines terms in their order, into a tree that stays shallow however many they are.
pub fn balanced<T>(mut terms: Vec<T>, combine: impl Fn(T, T) -> T + Copy) -> Option<T> {
    if terms.len() <= 16 {
        return terms.into_iter().reduce(combine);
    }
    let second_half = terms.split_off(terms.len() / 2);
    Some(combine(balanced(terms, combine)?, balanced(second_half, combine)?))
}

pub fn map_inputs(
    plan: LogicalPlan,
    mut rewrite: impl FnMut(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    Ok(plan.map_children(|input| rewrite(input).map(Transformed::yes))?.data)
}

/// Rewrites a node's own expressions, and keeps the names of its columns.
pub fn map_exprs(
    plan: LogicalPlan,
    mut rewrite: impl FnMut(Expr) -> Result<Expr>,
) -> Result<LogicalPlan> {
    let names = (!matches!(plan, LogicalPlan::Sort(_) | LogicalPlan::Values(_)))
        .then(|| NamePreserver::new(&plan));
    let mut keeping_name = |expr: Expr| {
        let name = names.as_ref().map(|names| names.save(&expr));
        let expr = rewrite(expr.unalias())?;
        Ok(Transformed::yes(match name {
            Some(name) => name.restore(expr),
            None => expr,
        }))
    };
    let mapped = plan.map_expressions_dyn(&mut |expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut keeping_name),
        _ => keeping_name(expr),
    })?;
    Ok(mapped.data)
}

/// Replaces the outermost parts of `expr` for which `replacement` has an answer.
pub fn replace(expr: Expr, mut replacement: impl FnMut(&Expr) -> Option<Expr>) -> Result<Expr> {
    use datafusion::common::tree_node::TreeNodeRecursion::Jump;
    let replaced = expr.transform_down(|part| {
        Ok(match replacement(&part) {
            Some(new) => Transformed::new(new, true, Jump),
            None => Transformed::no(part),
        })
    })?;
    Ok(replaced.data)
}

/// Replaces each column of `schema` by the expression at its position.
pub fn inline(expr: Expr, schema: &DFSchema, values: &[Expr]) -> Result<Expr> {
    replace(expr, |part| {
        let at = schema.maybe_index_of_column(part.try_as_col()?)?;
        values.get(at).map(|value| value.clone().unalias())
    })
}

pub fn contains(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    expr.exists(|part| Ok(test(part))).unwrap_or(false)
}

/// Whether every column that `expr` reads is one of `schema`.
pub fn reads_only(expr: &Expr, schema: &DFSchema) -> bool {
    !contains(expr, |part| part.try_as_col().is_some_and(|column| !schema.has_column(column)))
}

/// Whether any part of this node's own expressions passes the test.
pub fn mentions(plan: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> bool {
    use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
    let search = plan
        .apply_expressions_dyn(&mut |expr| Ok(if contains(expr, &test) { Stop } else { Continue }));
    matches!(search, Ok(Stop))
}

pub fn any_node(plan: &LogicalPlan, test: impl Fn(&LogicalPlan) -> bool) -> bool {
    plan.exists(|node| Ok(test(node))).unwrap_or(false)
}
