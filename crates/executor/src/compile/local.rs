//! Runs a query of no table, or only of system tables, in the process that planned it.
//!
//! DataFusion makes the operators, under the rules that hold on workers: no optimizer sees them,
//! none is told what another believes of order or constants, and windows are ours.

mod rounds;
mod unseen;

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, Result, internal_err};
use datafusion::execution::{
    SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext,
};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Extension, LogicalPlan, LogicalPlanBuilder, Projection,
    UserDefinedLogicalNode, UserDefinedLogicalNodeCore, Window, ident,
};
use datafusion::physical_expr::{EquivalenceProperties, LexOrdering, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{
    Boundedness, EmissionType, replace_children_if_necessary,
};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
    PlanProperties,
};
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pivotwell_dialect::effects::is_fallible;
use pivotwell_dialect::{
    Attempt, defer_errors, field_has_spellings, limits_series, size, without_unread_lists,
};
use pivotwell_protocol::ColumnId;
use pivotwell_runtime::exec::Exec;
use pivotwell_visit::{PlanWalks, TreeNode};

use self::unseen::Seen;
use super::project::{ProjectExec, slices};
use super::window::append_calls;
use super::{Plan, Thrift};
use crate::program::enclose;

pub async fn run_locally(
    plan: LogicalPlan,
    mut state: SessionState,
) -> Result<SendableRecordBatchStream> {
    state.config_mut().options_mut().execution.target_partitions = 1;
    let state = SessionStateBuilder::from(state).with_physical_optimizer_rules(Vec::new()).build();
    let plan = plan.transform_up(|node| Ok(rounds::without_idle_sort(node)))?.data;
    let plan = plan.transform_up(pivotwell_dialect::rank_matches)?.data;
    let plan = defer_errors(plan, true)?.transform_up(with_plain_operands)?.data;
    let plan = without_unread_lists(plan.transform_up(with_series_cut)?.data)?;
    let plan = plan.transform_up(rounds::with_rows_counted)?.data;
    let plan = plan
        .transform_up(|node| {
            isolate(with_our_kernels(with_small_batches(node)?)?).map(Transformed::yes)
        })?
        .data;
    let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(Isolator)]);
    let plan = planner.create_physical_plan(&plan, &state).await?;
    let plan = plan.transform_up(sort_inputs)?.data.transform_up(compare_keys)?.data;
    plan.transform_up(pass_rows_at_once)?.data.execute(0, state.task_ctx())
}

/// A filter would hold rows back until they fill a batch, which a limit above it might await for ever.
fn pass_rows_at_once(plan: Plan) -> Result<Transformed<Plan>> {
    match plan.downcast_ref::<FilterExec>() {
        // A larger batch than this passes whole.
        Some(filter) => Ok(Transformed::yes(Arc::new(filter.with_batch_size(1)?))),
        None => Ok(Transformed::no(plan)),
    }
}

/// Here a series comes in its order, so a limit need not wait for a sort of all of it.
fn with_series_cut(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match node {
        LogicalPlan::Sort(sort) if limits_series(&sort)? => {
            LogicalPlanBuilder::from(sort.input).limit(0, sort.fetch)?.build().map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    }
}

/// DataFusion compares all columns of a recursion's rows. Where some must not be, its terms drop the
/// rows that have been seen.
fn compare_keys(plan: Plan) -> Result<Transformed<Plan>> {
    let is_distinct = plan.downcast_ref::<RecursiveQueryExec>().is_some_and(|it| it.is_distinct());
    if !is_distinct || !plan.schema().fields().iter().any(|it| field_has_spellings(it)) {
        return Ok(Transformed::no(plan));
    }
    let seen = Seen::default();
    let terms = plan.children().into_iter().enumerate().map(|(at, term)| {
        let (input, seen) = (term.clone(), Some((seen.clone(), at == 0)));
        Arc::new(IsolatedExec { seen, ..IsolatedExec::new(input, term.schema()) }) as Plan
    });
    let terms = terms.collect();
    replace_children_if_necessary(plan, terms).map(Transformed::yes)
}

/// As on a worker, a window reads only columns and constants. It holds text in another type than the
/// one that an expression was typed for.
fn with_plain_operands(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Window(window) = node else { return Ok(Transformed::no(node)) };
    let mut values = window.input.schema().iter().map(Expr::from).collect_vec();
    let (width, own) = (values.len(), window.schema.columns());
    let mut as_column = |operand: Expr| {
        if !operand.any_column_refs() || operand.try_as_col().is_some() {
            return Ok(Transformed::no(operand));
        }
        let known =
            values.iter().position(|it| matches!(it, Expr::Alias(it) if *it.expr == operand));
        let name = format!("__operand{}", known.unwrap_or(values.len()));
        values.extend(known.is_none().then(|| operand.alias(&name)));
        Ok(Transformed::yes(ident(name)))
    };
    let calls = window.window_expr.into_iter().zip(&own[width..]).map(|(call, name)| {
        let call = call.unalias().map_children(&mut as_column)?.data;
        Ok(call.alias_qualified(name.relation.clone(), &name.name))
    });
    let calls = calls.collect::<Result<_>>()?;
    let input = LogicalPlan::Projection(Projection::try_new(values, window.input)?);
    let window = LogicalPlan::Window(Window::try_new(calls, input.into())?);
    let shown = Projection::try_new(own.into_iter().map_into().collect(), window.into())?;
    Ok(Transformed::yes(LogicalPlan::Projection(shown)))
}

/// DataFusion cannot evaluate an attempt, its `AND` and `OR` guard nothing, and its functions and casts
/// read beneath the NULLs of nested values.
fn with_our_kernels(node: LogicalPlan) -> Result<LogicalPlan> {
    let input = pivotwell_dialect::input_schema(&node)?;
    let is_nested = |it: &Expr| it.get_type(&input).is_ok_and(|own| own.is_nested());
    let is_ours = |part: &Expr| match part {
        Expr::BinaryExpr(pair) => {
            pair.op.is_logic_operator()
                && part.any_column_refs()
                && is_fallible(&pair.right, &input)
        }
        Expr::ScalarFunction(call) if call.args.iter().any(is_nested) && part.any_column_refs() => {
            true
        }
        Expr::Cast(cast) => is_nested(&cast.expr) && part.any_column_refs(),
        // Its lambda cannot be compiled in parts.
        Expr::HigherOrderFunction(_) => part.any_column_refs(),
        other => Attempt::of(other).is_some(),
    };
    if matches!(node, LogicalPlan::TableScan(_)) {
        return Ok(node);
    }
    let names = NamePreserver::new(&node);
    let changed = node.map_expressions_dyn(&mut |expr| {
        let name = names.save(&expr);
        let changed = expr.transform_down(|part| match is_ours(&part) {
            true => enclose(&part, &input).map(Transformed::yes),
            false => Ok(Transformed::no(part)),
        })?;
        Ok(if changed.transformed { changed.update_data(|it| name.restore(it)) } else { changed })
    });
    Ok(changed?.data)
}

/// Some aggregates need their rows in an order, which an optimizer would have provided.
fn sort_inputs(plan: Plan) -> Result<Transformed<Plan>> {
    let (required, inputs) = (plan.required_input_ordering(), plan.children());
    let ([Some(order)], [input]) = (&required[..], &inputs[..]) else {
        return Ok(Transformed::no(plan));
    };
    let sorted = SortExec::new(LexOrdering::from(order.first().clone()), Arc::clone(input));
    replace_children_if_necessary(plan, vec![Arc::new(sorted)]).map(Transformed::yes)
}

/// One node's rows, with the results of any window calls beside them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Isolated {
    input: LogicalPlan,
    /// They name columns by position, as [`by_position`] does.
    calls: Vec<Expr>,
    schema: DFSchemaRef,
    /// The most rows that its reader may get at a time.
    batch_rows: Option<usize>,
}

fn isolate(node: LogicalPlan) -> Result<LogicalPlan> {
    let schema = node.schema().clone();
    let (input, calls) = match node {
        LogicalPlan::Window(window) => {
            let renamed = |part: Expr| {
                let Expr::Column(column) = &part else { return Ok(Transformed::no(part)) };
                let at = window.input.schema().index_of_column(column)?;
                Ok(Transformed::yes(ident(id(at).to_string())))
            };
            let calls =
                window.window_expr.iter().map(|call| call.clone().unalias().transform_up(renamed));
            let calls = calls.map_ok(|call| call.data).collect::<Result<_>>()?;
            (Arc::unwrap_or_clone(window.input), calls)
        }
        // A step may not be more nullable than this says, and our windows make every column so.
        LogicalPlan::RecursiveQuery(mut recursion) => {
            let fields = schema.iter().map(|(table, field)| {
                (table.cloned(), Arc::new(Field::clone(field).with_nullable(true)))
            });
            recursion.schema = DFSchema::new_with_metadata(fields.collect(), [].into())?.into();
            (LogicalPlan::RecursiveQuery(recursion), Vec::new())
        }
        other => (other, Vec::new()),
    };
    Ok(LogicalPlan::Extension(Extension {
        node: Arc::new(Isolated { input, calls, schema, batch_rows: None }),
    }))
}

/// A worker starts again with smaller batches if their values grow too large. Here rows may have been
/// sent by then, so a node whose values can grow gets few rows from the start.
fn with_small_batches(node: LogicalPlan) -> Result<LogicalPlan> {
    let batch_rows @ Some(_) = size::safe_rows(&node) else { return Ok(node) };
    let cut = node.map_children(|input| {
        let schema = input.schema().clone();
        let node = Arc::new(Isolated { input, calls: Vec::new(), schema, batch_rows });
        Ok(Transformed::yes(LogicalPlan::Extension(Extension { node })))
    });
    Ok(cut?.data)
}

fn id(position: usize) -> ColumnId {
    ColumnId(position as u32)
}

fn by_position(input: Plan) -> Result<Plan> {
    let schema = input.schema();
    let fields = schema.fields().iter().enumerate();
    let fields =
        fields.map(|(at, it)| Field::new(id(at).to_string(), it.data_type().clone(), true));
    let schema = Arc::new(Schema::new(fields.collect_vec()));
    Ok(ProjectExec::rename(input, schema)?.into_plan())
}

impl PartialOrd for Isolated {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl UserDefinedLogicalNodeCore for Isolated {
    fn name(&self) -> &str {
        "Isolated"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Isolated")
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { input: inputs.swap_remove(0), ..self.clone() })
    }
}

struct Isolator;

#[async_trait]
impl ExtensionPlanner for Isolator {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Plan],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Plan>> {
        let Some(node) = node.as_any().downcast_ref::<Isolated>() else { return Ok(None) };
        let schema = match node.calls.is_empty() {
            true => inputs[0].schema(),
            false => {
                let fields =
                    node.schema.fields().iter().map(|it| (**it).clone().with_nullable(true));
                Arc::new(Schema::new(fields.collect_vec()))
            }
        };
        let (calls, batch_rows) = (node.calls.clone(), node.batch_rows);
        Ok(Some(Arc::new(IsolatedExec {
            calls,
            batch_rows,
            ..IsolatedExec::new(inputs[0].clone(), schema)
        })))
    }
}

/// It reads its input's partitions in turn. Its windows are built only when it runs, since a
/// recursion rebuilds its operators for each round, and ours cannot be rebuilt.
#[derive(Clone, Debug)]
struct IsolatedExec {
    input: Plan,
    calls: Vec<Expr>,
    batch_rows: Option<usize>,
    /// For a term of a recursion: the rows that it drops, and whether it is the first term.
    seen: Option<(Seen, bool)>,
    properties: Arc<PlanProperties>,
}

impl IsolatedExec {
    fn new(input: Plan, schema: SchemaRef) -> Self {
        let (order, one) =
            (EquivalenceProperties::new(schema), Partitioning::UnknownPartitioning(1));
        let properties = PlanProperties::new(order, one, EmissionType::Both, Boundedness::Bounded);
        Self {
            input,
            calls: Vec::new(),
            batch_rows: None,
            seen: None,
            properties: Arc::new(properties),
        }
    }

    fn windows(&self, output: SchemaRef) -> Result<Plan> {
        let clause = |call: &&Expr| match call {
            Expr::WindowFunction(it) => {
                Some((it.params.partition_by.clone(), it.params.order_by.clone()))
            }
            _ => None,
        };
        let mut plan = self.input.clone();
        for (_, calls) in &self.calls.iter().chunk_by(clause) {
            let outputs = (plan.schema().fields().len()..).map(id);
            plan = append_calls(
                &outputs.zip(calls).collect_vec(),
                by_position(plan)?,
                Thrift::Frugal,
            )?;
        }
        Ok(ProjectExec::rename(plan, output)?.into_plan())
    }
}

impl ExecutionPlan for IsolatedExec {
    fn name(&self) -> &str {
        "IsolatedExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, inputs: Vec<Plan>) -> Result<Plan> {
        let Ok([input]) = <[Plan; 1]>::try_from(inputs) else {
            return internal_err!("IsolatedExec has one input");
        };
        Ok(Arc::new(Self { input, ..(*self).clone() }))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if !self.calls.is_empty() {
            return self.windows(self.schema())?.execute(0, context);
        }
        if let Some((seen, is_first)) = &self.seen {
            is_first.then(|| seen.forget());
            return Ok(seen.clone().sift(self.input.execute(0, context.clone())?, context));
        }
        let input = self.input.clone();
        let partitions = stream::iter(0..input.output_partitioning().partition_count());
        let batches = partitions.map(move |at| input.execute(at, context.clone())).try_flatten();
        let most = self.batch_rows.unwrap_or(usize::MAX);
        let batches =
            batches.map_ok(move |it| stream::iter(slices(it, most).map(Ok))).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for IsolatedExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("IsolatedExec")
    }
}
