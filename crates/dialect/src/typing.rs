//! Gives every expression its final type and PostgreSQL's meaning, subqueries included.
//!
//! Afterwards each column is spelled as its input's schema spells it, each conversion is an
//! explicit cast, and joins hold their whole condition in `filter`. The one thing left open is the
//! comparison in `IN`, `ANY` and `ALL`, for which there is [`compare`].

mod arithmetic;
mod composite;
mod declared;
mod expr;
mod first_rounds;
mod floats;
mod idle_casts;
mod implicit;
mod keys;
mod lets;
mod math;
mod numbers;
mod order;
mod parameters;
mod recursion;
mod scales;
mod sets;
mod shown;
mod text;
mod text_lists;
mod text_types;
mod time;
mod top_rows;
mod unify;
mod zeros;

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{
    Column, DFSchema, DFSchemaRef, NullEquality, Result, ScalarValue, TableReference, not_impl_err,
    unqualified_field_not_found,
};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Join, Limit, LogicalPlan, Operator, Projection, Subquery,
    binary_expr, lit,
};
use pivotwell_protocol::SqlState;
use pivotwell_visit::TreeNode;

pub use self::declared::{declared_type, declared_types, have_modifiers};
pub use self::expr::{coerce, compare, convert, has_order};
pub use self::first_rounds::rows_ahead;
pub use self::idle_casts::without_idle_casts;
pub use self::implicit::is_quoted;
pub use self::keys::{field_has_spellings, type_has_spellings};
pub use self::numbers::is_integer_series;
pub use self::order::{
    keep as keep_order, keep_past_mark as keep_order_past_mark, limits_series, limits_tested_series,
};
pub use self::parameters::ParameterTypes;
use self::shown::ShownColumns;
pub use self::text::{with_own_spaces, with_spaces};
pub use self::unify::common_type;
use crate::algebra::{
    any_node, columns, contains, map_exprs, map_inputs, named, project, refresh, take,
};
use crate::functions::{
    ARGUMENT, Application, DIMENSIONS, FROM_ZERO, NAMED_CAST, Number, OF_ARRAY, PROVISIONAL, ROW,
    TEXT, TO_NUMERIC, TYPED, UNTYPED, failure,
};
use crate::local_time::{is_instant, read_instants};
use crate::simplify::Simplifier;
use crate::sql_type::SqlType;
use crate::subquery::{is_outer, is_subquery, may_be_lateral};
use crate::views::plan_behind;
use crate::with::{computed_once, may_be_correlated};

/// `shows_zeros` says that the client prints each `numeric` of the result with its own trailing zeros.
pub fn resolve(
    plan: LogicalPlan,
    simplifier: &Simplifier,
    shows_zeros: bool,
) -> Result<LogicalPlan> {
    let keeps_zeros = zeros::can_show(&plan) || shows_zeros && shown::reads_no_table(&plan);
    let keeps_text_types = text_types::can_differ(&plan);
    let mut typing = Typing { keeps_zeros, keeps_text_types, ..Typing::new(simplifier) };
    let typed = if shows_zeros && !keeps_zeros { typing.shown(plan) } else { typing.plan(plan) };
    typed.and_then(read_instants)
}

/// As far as the plan can be typed without their values.
pub fn of_parameters(plan: LogicalPlan, simplifier: &Simplifier) -> ParameterTypes {
    let parameters = Some(ParameterTypes::default());
    let mut typing = Typing { parameters, ..Typing::new(simplifier) };
    let texts_can_differ = text_types::can_differ(&plan);
    let is_complete = typing.plan(plan).is_ok();
    let mut found = typing.parameters.unwrap_or_default().provisional();
    found.is_complete = is_complete;
    if texts_can_differ && !is_complete {
        (found.texts_differ, found.reads_char) = (true, true);
    }
    found
}

/// The final type of an expression that reads no column and no subquery.
pub fn type_of_constant(constant: Expr) -> Result<DataType> {
    let (simplifier, schema) = (
        Simplifier::new(Arc::default(), pivotwell_calendar::Zone::UTC, Default::default()),
        Arc::new(DFSchema::empty()),
    );
    Typing::new(&simplifier).expr(constant, &schema)?.get_type(&schema)
}

/// Its value as a `numeric`, if that can be told before the statement runs.
pub fn number_of_constant(constant: Expr) -> Option<Number> {
    let (simplifier, schema) = (
        Simplifier::new(Arc::default(), pivotwell_calendar::Zone::UTC, Default::default()),
        Arc::new(DFSchema::empty()),
    );
    let typed = Typing::new(&simplifier).expr(TO_NUMERIC.call(vec![constant]), &schema).ok()?;
    Number::of_scalar(simplifier.expr(typed, &schema).ok()?.as_literal()?)
}

/// The field that a column of a plan as written will have. Its outer references mean the `enclosing`
/// rows, which are listed from the outermost.
#[recursive::recursive]
fn final_field(
    plan: &LogicalPlan,
    column: &Column,
    enclosing: &[Arc<LogicalPlan>],
) -> Result<FieldRef> {
    let at = plan.schema().index_of_column(column)?;
    if let Some(view) = plan_behind(plan) {
        return final_field(&view, &view.schema().qualified_field(at).into(), &[]);
    }
    let source = match plan {
        // `INTERSECT` and `EXCEPT` have the types of both sides.
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => None,
        // The types of a `LATERAL` item depend on the rows to its left.
        LogicalPlan::Join(join)
            if join.right.schema().has_column(column)
                && any_node(&join.right, |it| matches!(it, LogicalPlan::Subquery(_))) =>
        {
            None
        }
        LogicalPlan::Join(join) => [&join.left, &join.right]
            .into_iter()
            .find(|side| side.schema().has_column(column))
            .map(|side| (side, column.clone())),
        LogicalPlan::SubqueryAlias(alias) => {
            Some((&alias.input, alias.input.schema().qualified_field(at).into()))
        }
        LogicalPlan::Projection(select) => {
            select.expr[at].clone().unalias().try_as_col().map(|it| (&select.input, it.clone()))
        }
        _ => None,
    };
    if let Some((input, column)) = source {
        return final_field(input, &column, enclosing);
    }
    // Positions can change, since `grouping()` takes the id of the set away.
    let typed = typed_within(plan, enclosing).ok();
    let field = typed
        .as_ref()
        .and_then(|it| it.schema().maybe_index_of_column(column).map(|at| it.schema().field(at)));
    Ok(field.unwrap_or(plan.schema().field(at)).clone())
}

fn typed_within(plan: &LogicalPlan, enclosing: &[Arc<LogicalPlan>]) -> Result<LogicalPlan> {
    let simplifier =
        Simplifier::new(Arc::default(), pivotwell_calendar::Zone::UTC, Default::default());
    let mut typing = Typing::new(&simplifier);
    if !enclosing.is_empty() && may_be_correlated(plan) {
        typing.subqueries = 1;
        for rows in enclosing {
            let typed = typing.plan(rows.as_ref().clone())?;
            typing.scopes.push(typed.schema().clone());
        }
    }
    typing.plan(plan.clone())
}

/// The columns that a node's expressions can read.
pub fn input_schema(plan: &LogicalPlan) -> Result<DFSchemaRef> {
    Ok(match plan {
        LogicalPlan::Join(join) => Arc::new(join.left.schema().join(join.right.schema())?),
        _ => plan.inputs().first().map_or(plan.schema(), |input| input.schema()).clone(),
    })
}

struct Typing<'a> {
    /// What outer references can mean, outermost first.
    scopes: Vec<DFSchemaRef>,
    /// How many subqueries enclose the node at hand.
    subqueries: usize,
    simplifier: &'a Simplifier,
    /// What has been found so far, if the plan is typed only to learn that.
    parameters: Option<ParameterTypes>,
    /// Whether `numeric`s of different scales each keep their own where they meet in a column.
    keeps_zeros: bool,
    /// They do so too in these columns.
    shown: ShownColumns,
    /// Whether computed texts are marked with their types. See [`text_types::can_differ`].
    keeps_text_types: bool,
}

impl<'a> Typing<'a> {
    fn new(simplifier: &'a Simplifier) -> Self {
        Self {
            scopes: vec![],
            subqueries: 0,
            simplifier,
            parameters: None,
            keeps_zeros: false,
            shown: ShownColumns::default(),
            keeps_text_types: true,
        }
    }

    fn keeps(&self, columns: &DFSchema) -> sets::Keeps {
        let zeros = columns.fields().iter().map(|it| self.keeps_zeros || self.shown.has(it.name()));
        sets::Keeps { zeros: zeros.collect(), text_types: self.keeps_text_types }
    }

    /// Types a query whose result keeps its zeros.
    fn shown(&mut self, query: LogicalPlan) -> Result<LogicalPlan> {
        let Some((first_rows, items)) = shown::split_at_limit(&query)? else {
            self.shown = ShownColumns::of(&columns(query.schema()), &query)?;
            return self.plan(query);
        };
        self.shown = ShownColumns::of(&items, &first_rows)?;
        let rows = self.plan(first_rows)?;
        self.shown.add(query.schema());
        let select = Projection::try_new_with_schema(items, rows.into(), query.schema().clone())?;
        self.exprs(LogicalPlan::Projection(select))
    }

    #[recursive::recursive]
    fn plan(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = match plan {
            LogicalPlan::Join(join) => self.join_inputs(join)?,
            LogicalPlan::Subquery(lateral) => {
                return Ok(LogicalPlan::Subquery(self.subquery(lateral, None)?));
            }
            LogicalPlan::RecursiveQuery(node) => {
                return recursion::typed(node, |term| self.plan(term));
            }
            LogicalPlan::Values(node) if node.values.iter().flatten().any(varies) => {
                return self.plan(sets::select_each(node)?);
            }
            LogicalPlan::Aggregate(node) if sets::calls_grouping(&node) => {
                // Its shifts and masks have their types, which no `numeric` may take the place of.
                return refresh(map_inputs(sets::resolve_grouping(node)?, |it| self.plan(it))?);
            }
            LogicalPlan::Limit(ref node)
                if self.parameters.is_none()
                    && order::reads_rounds(&node.input)
                    && let LogicalPlan::Limit(typed) = self.limit(node.clone())? =>
            {
                map_inputs(plan, |_| self.plan(first_rounds::input_of(&typed)?))?
            }
            other => map_inputs(other, |input| self.plan(input))?,
        };
        if let Some(parameters) = &mut self.parameters {
            parameters.look_over(&plan);
        }
        let written = plan.schema().clone();
        let typed = match plan {
            LogicalPlan::TableScan(_) => self.exprs(plan).and_then(as_read),
            LogicalPlan::Union(node) => sets::union_all(node, &self.keeps(&written)),
            LogicalPlan::Distinct(Distinct::All(input)) => sets::distinct(take(input)),
            LogicalPlan::Limit(node) => {
                let limit = self.limit(node)?;
                let moved =
                    if self.scopes.is_empty() { top_rows::before_lookups(&limit)? } else { None };
                moved.map_or_else(|| order::keep_for_limit(limit), Ok)
            }
            LogicalPlan::Sort(_) => return order::break_ties(keys::plan(self.exprs(plan)?)?),
            LogicalPlan::Values(node) => {
                sets::values(node, &self.keeps(&written), |value, is_shown| {
                    self.value(value, &Arc::new(DFSchema::empty()), is_shown)
                })
            }
            LogicalPlan::Aggregate(_) => {
                let typed = order::sort_distinct(self.exprs(order::imply(plan)?)?)?;
                return match self.keeps_zeros {
                    true => keys::plan(typed),
                    false => scales::add_up_decimals(typed, keys::plan),
                };
            }
            LogicalPlan::Window(ref node) => {
                let (mut own, all) = (columns(node.input.schema()), columns(&node.schema));
                own.extend_from_slice(&all[all.len() - node.window_expr.len()..]);
                let typed = keys::plan(self.exprs(order::imply(plan)?)?)?;
                let has_grown = typed.schema().fields().len() > own.len();
                return if has_grown { project(typed, own) } else { Ok(typed) };
            }
            _ if computed_once(&plan).is_some() => {
                return order::keep_for_readers(self.exprs(plan)?);
            }
            LogicalPlan::Unnest(_) => self.exprs(plan).and_then(text_types::unnested),
            _ => self.exprs(plan),
        };
        keys::plan(typed?)
    }

    fn exprs(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let is_predicate = matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        if matches!(&plan, LogicalPlan::Join(join) if join.filter.is_none()) {
            return refresh(plan);
        }
        let breaks_ties = matches!(&plan, LogicalPlan::Sort(sort) if sort.expr.len() > 1);
        let schema = input_schema(&plan)?;
        let mut are_shown = self.shown.among(&plan).into_iter();
        let mut typed = |expr| self.value(expr, &schema, are_shown.next().unwrap_or(false));
        refresh(map_exprs(plan, |expr| match typed(expr)? {
            predicate if is_predicate => expr::boolean(predicate, &schema),
            mut key if breaks_ties => floats::unsign_zero(&mut key, &schema).map(|()| key),
            value => Ok(value),
        })?)
    }

    fn join_inputs(&mut self, mut join: Join) -> Result<LogicalPlan> {
        // `INTERSECT` and `EXCEPT` drop the left side's copies only once it has the type of both.
        let (left, drops_copies) = match take(join.left) {
            LogicalPlan::Distinct(Distinct::All(rows))
                if join.null_equality == NullEquality::NullEqualsNull =>
            {
                (take(rows), true)
            }
            other => (other, false),
        };
        join.left = Arc::new(self.plan(left)?);
        let enclosing = self.scopes.len();
        if may_be_lateral(&join, self.subqueries) {
            self.scopes.push(join.left.schema().clone());
        }
        join.right = Arc::new(self.plan(take(join.right))?);
        self.scopes.truncate(enclosing);

        // Only INTERSECT and EXCEPT arrive with null-safe keys.
        if join.null_equality == NullEquality::NullEqualsNull {
            if let Some(parameters) = &mut self.parameters {
                parameters.unify_columns(&[join.left.clone(), join.right.clone()]);
            }
            let keeps = self.keeps(join.left.schema());
            return sets::intersect_or_except(join, drops_copies, &keeps);
        }
        let keys = join.on.drain(..).map(|(left, right)| binary_expr(left, Operator::Eq, right));
        join.filter = keys.chain(join.filter).reduce(Expr::and);
        Ok(LogicalPlan::Join(join))
    }

    fn limit(&mut self, node: Limit) -> Result<LogicalPlan> {
        let schema = Arc::new(DFSchema::empty());
        map_exprs(LogicalPlan::Limit(node), |count| {
            if varies(&count) {
                return not_impl_err!("LIMIT and OFFSET must be constants");
            }
            let count = self.expr(count, &schema)?;
            let from = count.get_type(&schema)?;
            self.simplifier.expr(expr::written_cast(count, &from, &DataType::Int64)?, &schema)
        })
    }

    fn subquery(&mut self, subquery: Subquery, scope: Option<&DFSchemaRef>) -> Result<Subquery> {
        let enclosing = self.scopes.len();
        self.scopes.extend(scope.cloned());
        self.subqueries += 1;
        let plan = self.plan(take(subquery.subquery))?;
        self.subqueries -= 1;
        self.scopes.truncate(enclosing);
        Ok(Subquery { subquery: Arc::new(plan), outer_ref_columns: vec![], ..subquery })
    }

    fn expr(&mut self, expr: Expr, schema: &DFSchemaRef) -> Result<Expr> {
        self.value(expr, schema, false)
    }

    /// `is_shown` says that its trailing zeros can reach the client.
    #[recursive::recursive]
    fn value(&mut self, expr: Expr, schema: &DFSchemaRef, is_shown: bool) -> Result<Expr> {
        let expr = match expr {
            Expr::ScalarFunction(call) if let Some(how) = Application::of_written(&call.func) => {
                return self.applied(how, call.args, schema, is_shown);
            }
            Expr::ScalarFunction(call) if call.func == *ARGUMENT => lets::argument(&call.args[1]),
            other => other,
        };
        let mut shown_operands = match &expr {
            _ if !is_shown || shown::hides_zeros(&expr) => 0..0,
            Expr::WindowFunction(call) => 0..call.params.args.len(),
            _ => 0..usize::MAX,
        };
        let operand =
            |it| self.value(it, schema, shown_operands.next().is_some()).map(Transformed::yes);
        let expr = expr.map_children(operand)?.data;
        match self.parameters {
            None => self.part(expr, schema, is_shown),
            Some(_) => Ok(self.part_with_parameters(expr, schema)),
        }
    }

    /// What cannot be typed without values counts as NULL, so that the rest of the plan still is.
    fn part_with_parameters(&mut self, mut expr: Expr, schema: &DFSchemaRef) -> Expr {
        if let Some(parameters) = &mut self.parameters {
            expr = parameters.look_into(expr, schema);
        }
        let typed = self.part(expr, schema, false).unwrap_or(lit(ScalarValue::Null));
        self.parameters.iter_mut().for_each(|parameters| parameters.look_back_at(&typed, schema));
        typed
    }

    /// The column of the innermost scope that has it.
    fn outer(&self, field: FieldRef, column: Column) -> Result<Expr> {
        let is_meant = |(table, own): &(Option<&TableReference>, &FieldRef)| {
            *own.name() == column.name
                && column
                    .relation
                    .as_ref()
                    .is_none_or(|it| table.is_some_and(|t| it.resolved_eq(t)))
        };
        let (field, column) = match self.scopes.iter().rev().find_map(|it| it.iter().find(is_meant))
        {
            Some(found) => (found.1.clone(), Column::from(found)),
            None if column.relation.is_none() => {
                return Err(unqualified_field_not_found(&column.name, &DFSchema::empty()));
            }
            None => (field, column),
        };
        Ok(Expr::OuterReferenceColumn(Arc::new(field.as_ref().clone().with_nullable(true)), column))
    }

    /// DataFusion takes an offset of NULL for 0, and counts a negative `nth_value` from the end.
    fn check_offset(&self, call: &mut WindowFunction, schema: &DFSchemaRef) -> Result<()> {
        let [value, offset, rest @ ..] = &mut call.params.args[..] else { return Ok(()) };
        let Expr::Literal(count, _) = self.simplifier.expr(offset.clone(), schema)? else {
            return not_impl_err!("the second argument of {} must be a constant", call.fun.name());
        };
        if count.is_null() {
            for result in rest.iter_mut().chain([value]) {
                *result = lit(ScalarValue::try_from(result.get_type(schema)?)?);
            }
            *offset = lit(1_i64);
        } else if call.fun.name() == "nth_value"
            && matches!(count.cast_to(&DataType::Int64), Ok(ScalarValue::Int64(Some(..=0))))
        {
            let message = "argument of nth_value must be greater than zero";
            return Err(failure(SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE, message));
        }
        Ok(())
    }

    /// Types one node of an expression, whose operands are done.
    fn part(&mut self, expr: Expr, schema: &DFSchemaRef, is_shown: bool) -> Result<Expr> {
        let scope = Some(schema);
        if let Expr::Alias(alias) = expr {
            return Ok(*alias.expr);
        }
        Ok(match expr {
            Expr::Literal(text, Some(mark))
                if !self.keeps_text_types
                    && mark.len() == 1
                    && SqlType::in_metadata(&mark).is_some() =>
            {
                lit(text)
            }
            constant if is_quoted(&constant) => constant,
            Expr::Column(column) => schema.qualified_field_from_column(&column)?.into(),
            Expr::OuterReferenceColumn(field, column) => self.outer(field, column)?,
            Expr::Literal(value, _) => numbers::constant(value)?,
            Expr::ScalarSubquery(subquery) => {
                // Its type must outlast the join that it becomes.
                let value = Expr::ScalarSubquery(self.subquery(subquery, scope)?);
                let own = text_types::type_of(&value, schema)?;
                text_types::marked(value, own, self.keeps_text_types, schema)?
            }
            Expr::Exists(mut test) => {
                test.subquery = self.subquery(test.subquery, scope)?;
                Expr::Exists(test)
            }
            Expr::InSubquery(mut test) => {
                test.subquery = self.subquery(test.subquery, scope)?;
                read_as_instant(&mut test.expr, &test.subquery);
                Expr::InSubquery(test)
            }
            Expr::SetComparison(mut test) => {
                test.subquery = self.subquery(test.subquery, scope)?;
                read_as_instant(&mut test.expr, &test.subquery);
                Expr::SetComparison(test)
            }
            Expr::ScalarFunction(mut call)
                if [&*NAMED_CAST, &UNTYPED, &DIMENSIONS, &FROM_ZERO, &PROVISIONAL]
                    .contains(&&call.func) =>
            {
                call.args.swap_remove(0)
            }
            Expr::ScalarFunction(mut call) if call.func == *TYPED => {
                let own = call.args[1].as_literal().and_then(|it| SqlType::parse(&it.to_string()));
                match self.keeps_text_types && own.is_some_and(|it| it.base.suits(&TEXT)) {
                    true => Expr::ScalarFunction(call),
                    false => call.args.swap_remove(0),
                }
            }
            Expr::ScalarFunction(call) if call.func == *OF_ARRAY => Expr::ScalarFunction(call),
            mut other => {
                text_lists::prepare(&mut other, schema)?;
                if let Expr::WindowFunction(call) = &mut other
                    && matches!(call.fun.name(), "lag" | "lead" | "nth_value")
                {
                    self.check_offset(call, schema)?;
                }
                if self.keeps_zeros || is_shown {
                    zeros::keep_in_choice(&mut other, schema)?;
                }
                let (typed, own) = text::with_characters(other, schema, |it| {
                    keys::expr(expr::typed(it, schema)?, schema)
                })?;
                let typed = match is_shown && !self.keeps_zeros {
                    true => scales::as_decimal(typed, schema),
                    false => typed,
                };
                text_types::marked(typed, own, self.keeps_text_types, schema)?
            }
        })
    }
}

/// A scan's columns, in the types that they have from the moment that they are read.
fn as_read(scan: LogicalPlan) -> Result<LogicalPlan> {
    let schema = scan.schema().clone();
    let read = |(table, field): (Option<&TableReference>, &FieldRef)| {
        let column = Column::from((table, field));
        let value = time::as_interval(&column, field).or_else(|| numbers::as_plain(&column, field));
        value.map_or_else(|| column.clone().into(), |value| named(value, &column))
    };
    let values: Vec<_> = schema.iter().map(read).collect();
    if values == columns(&schema) { Ok(scan) } else { project(scan, values) }
}

/// The comparison with a subquery is typed later, when a constant no longer has its author's zone.
fn read_as_instant(operand: &mut Expr, rows: &Subquery) {
    let (values, columns) = match (operand, &*rows.subquery) {
        (Expr::ScalarFunction(row), LogicalPlan::Projection(packed)) if row.func == *ROW => {
            (row.args.iter_mut().collect(), packed.input.schema())
        }
        (single, rows) => (vec![single], rows.schema()),
    };
    for (value, wanted) in values.into_iter().zip(columns.fields()) {
        if is_quoted(value) && is_instant(wanted.data_type()) {
            let wanted = composite::for_quoted(wanted.data_type());
            *value = convert(std::mem::take(value), &DataType::Utf8, &wanted);
        }
    }
}

fn varies(expr: &Expr) -> bool {
    contains(expr, |part| is_subquery(part) || is_outer(part) || part.is_volatile_node())
}
