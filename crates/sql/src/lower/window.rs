//! Window functions: one [`Window`] for each distinct partitioning and order.
//!
//! In the program, a call reads, partitions and orders by plain columns.

mod deep_offset;
mod division;
mod totals;

use datafusion::common::{Result, internal_err};
use datafusion::functions_window::lead_lag::lead_udwf;
use datafusion::logical_expr::{
    self as logical, Expr, ExprFunctionExt, SortExpr, WindowFrame, lit,
};
use itertools::Itertools;
use pivotwell_dialect::effects::has_volatile_function;
use pivotwell_planner::query::{Relation, RoundOrder};
use pivotwell_protocol::{ColumnId, Value, Window};

use super::definitions::as_column;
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

            let is_alike = |(own, by): &(Window, _)| own.partition == partition && *by == order;
            let at = windows.iter().position(is_alike).unwrap_or(windows.len());
            if at == windows.len() {
                windows.push((
                    Window { partition, calls: Vec::new(), top_n: None, division: None },
                    order,
                ));
            }
            columns.push(self.window_call(&mut windows[at].0, &Expr::WindowFunction(call))?);
        }
        let ahead = (plan.window_expr.iter())
            .try_fold(0, |most, call| Some(pivotwell_dialect::rows_ahead(call)?.max(most)));
        let ties_may_be_equal =
            windows.len() == 1 && !plan.window_expr.iter().any(has_volatile_function);
        let read = input.columns.clone();
        let mut relation = input.with(keys.computed);
        for (mut window, order) in windows {
            let by_round = self.round_order(&mut window, &order, ahead)?;
            // A window that goes round by round never has its whole input to divide.
            if by_round.is_none() {
                window.division =
                    division::of(&window, &order, &self.definitions.program).map(Box::new);
            }
            if ties_may_be_equal {
                self.note_equal_ties(&window, &order, &read);
            }
            let totals = match by_round.is_none() && window.division.is_none() {
                true => self.partition_totals(&window, &order)?.map(Box::new),
                false => None,
            };
            relation = Relation::Window { input: Box::new(relation), window, by_round, totals };
        }
        Ok(Node { relation, columns })
    }

    /// A window over a recursion that reads so many rows `ahead` gets one more call, which tells whether
    /// they were there.
    fn round_order(
        &mut self,
        window: &mut Window,
        order: &[SortExpr],
        ahead: Option<i64>,
    ) -> Result<Option<RoundOrder>> {
        let key = order.first().filter(|key| key.asc).and_then(|key| as_column(&key.expr));
        let Some(number) = key.filter(|key| self.round_numbers.contains(key)) else {
            return Ok(None);
        };
        let has_later_rows = match ahead {
            Some(0) => None,
            Some(rows) if window.partition.is_empty() => {
                let farthest = lead_udwf().call(vec![program::column(number), lit(rows)]);
                let farthest =
                    farthest.order_by(order.to_vec()).window_frame(WindowFrame::new(None));
                let output = self.window_call(window, &farthest.build()?)?;
                Some(self.definitions.predicate(program::column(output).is_not_null())?)
            }
            _ => return Ok(None),
        };
        Ok(Some(RoundOrder { number, has_later_rows }))
    }

    /// Adds a call to `window`, and returns its result.
    fn window_call(&mut self, window: &mut Window, call: &Expr) -> Result<ColumnId> {
        let (call, read) = self.definitions.expr(call)?;
        let field = self.definitions.program.window(call, ColumnId::default(), &read)?.field()?;
        let output = self.definitions.result_of(call, field.data_type())?;
        window.calls.push((output, call));
        Ok(output)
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
