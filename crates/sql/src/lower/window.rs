//! Window functions: one [`Window`] for each distinct partitioning and order.
//!
//! In the program, a call reads, partitions and orders by plain columns.

use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::{self as logical, Expr, SortExpr};
use itertools::Itertools;
use pivotwell_dialect::effects::has_volatile_function;
use pivotwell_planner::query::Relation;
use pivotwell_protocol::{ColumnId, Value, Window};

use super::{Lowering, Node};
use pivotwell_executor::program;

/// The keys that have been computed for the calls so far, so that equal keys are one column.
#[derive(Default)]
struct Keys {
    known: Vec<(Expr, ColumnId)>,
    computed: Vec<(ColumnId, Value)>,
}

impl Lowering {
    pub(super) fn window(&mut self, plan: &logical::Window) -> Result<Node> {
        let input = self.lower(&plan.input)?;
        let mut columns = input.columns.clone();
        let mut keys = Keys::default();
        let mut windows: Vec<(Window, Vec<SortExpr>)> = Vec::new();
        for expr in &plan.window_expr {
            let Expr::WindowFunction(mut call) = input.resolve(expr, plan.input.schema())? else {
                return internal_err!("{expr} is not a window function");
            };
            let partition = (call.params.partition_by.iter())
                .filter(|key| !matches!(key, Expr::Literal(..)))
                .map(|key| self.window_key(key, &mut keys));
            let partition = partition.process_results(|ids| ids.sorted().dedup().collect_vec())?;
            call.params.partition_by = partition.iter().copied().map(program::column).collect();
            for key in &mut call.params.order_by {
                key.expr = program::column(self.window_key(&key.expr, &mut keys)?);
            }
            let params = &mut call.params;
            for operand in params.args.iter_mut().chain(params.filter.as_deref_mut()) {
                if operand.any_column_refs() && !operand.is_volatile() {
                    *operand = program::column(self.window_key(operand, &mut keys)?);
                }
            }
            let order = call.params.order_by.clone();

            let (call, read) = self.definitions.expr(&Expr::WindowFunction(call))?;
            let field =
                self.definitions.program.window(call, ColumnId::default(), &read)?.field()?;
            let output = self.definitions.result_of(call, field.data_type())?;
            columns.push(output);
            match windows.iter_mut().find(|(own, by)| own.partition == partition && *by == order) {
                Some((window, _)) => window.calls.push((output, call)),
                None => {
                    let calls = vec![(output, call)];
                    windows.push((Window { partition, calls, top_n: None }, order))
                }
            }
        }
        if let [(window, order)] = &windows[..]
            && !plan.window_expr.iter().any(has_volatile_function)
        {
            self.note_equal_ties(window, order, &input.columns);
        }
        let looks_back = plan.window_expr.iter().all(pivotwell_dialect::looks_only_back);
        let relation =
            windows.into_iter().fold(input.with(keys.computed), |input, (window, order)| {
                let key = order.first().filter(|key| key.asc && looks_back);
                let looks_back_by =
                    key.and_then(|it| program::column_id(&it.expr.try_as_col()?.name));
                Relation::Window { input: Box::new(input), window, looks_back_by }
            });
        Ok(Node { relation, columns })
    }

    fn window_key(&mut self, key: &Expr, keys: &mut Keys) -> Result<ColumnId> {
        if let Some((_, id)) = keys.known.iter().find(|(known, _)| known == key) {
            return Ok(*id);
        }
        let id = self.definitions.compute(key.clone(), None, &mut keys.computed)?;
        keys.known.push((key.clone(), id));
        Ok(id)
    }
}
