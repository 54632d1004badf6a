//! Two tables to lower queries over, and a check of all that a lowered query promises.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Date32Array, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray,
};
use datafusion::common::ScalarValue;
use datafusion::prelude::SessionContext;
use itertools::Itertools;
use pivotwell_catalog::{ColumnStatistics, Statistics, Table, TableDefinition};
use pivotwell_planner::query::{JoinType, Relation};
use pivotwell_protocol::{Bytes, ColumnId, ExprId, Result, Rows, Value};

use super::{Lowered, lower};
use crate::tables::PinnedTable;
use pivotwell_executor::program::Program;

const SAMPLE_ROWS: i32 = 1000;

/// Lowers a query over `orders` and `customers`, and over `blind`, which is `orders` without its
/// sample. Each has a thousand rows. A city decides its country.
pub(crate) async fn try_lowered(sql: &str) -> Result<Lowered> {
    let numbers = || 0..SAMPLE_ROWS;
    let text = |prefix: &str, count: i32| -> ArrayRef {
        Arc::new(StringArray::from_iter_values(numbers().map(|n| format!("{prefix}{}", n % count))))
    };
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(numbers().map(i64::from)));
    let totals = Decimal128Array::from_iter_values(numbers().map(|n| i128::from(n) * 100));
    let customers = numbers().map(|n| (n % 4 > 0).then_some(n % 200));
    let orders = RecordBatch::try_from_iter([
        ("id", ids.clone()),
        ("customer", Arc::new(customers.collect::<Int32Array>())),
        ("placed", Arc::new(Date32Array::from_iter_values(numbers().map(|n| 18_262 + n)))),
        ("total", Arc::new(totals.with_precision_and_scale(12, 2).unwrap())),
        ("city", text("city", 20)),
        ("country", text("country", 10)),
    ]);
    let customers = RecordBatch::try_from_iter([("id", ids), ("name", text("name", 1000))]);
    let (orders, customers) = (orders.unwrap(), customers.unwrap());

    let context = SessionContext::new_with_state(pivotwell_dialect::session_state());
    for (name, rows) in [("orders", &orders), ("blind", &orders), ("customers", &customers)] {
        context.register_table(name, Arc::new(analyzed(name, rows, name != "blind"))).unwrap();
    }
    let (name, freight) = pivotwell_executor::generator::function();
    context.register_udtf(&name, freight.function().clone());
    let state = context.state();
    let statement = pivotwell_dialect::parse(sql)?.remove(0);
    let plan = pivotwell_dialect::plan(&state, statement).await?;
    let lowered = lower(&pivotwell_dialect::optimize(&state, plan)?, &state).await?;
    let program = Program::decode(&lowered.program.encode(), &state).unwrap();
    Ok(Lowered { program, ..lowered })
}

pub(crate) async fn lowered(sql: &str) -> Lowered {
    let lowered = try_lowered(sql).await.unwrap();
    outline(&lowered);
    lowered
}

fn analyzed(name: &str, rows: &RecordBatch, sampled: bool) -> PinnedTable {
    let columns = rows.columns().iter().map(|array| {
        let values = (0..array.len()).map(|at| ScalarValue::try_from_array(array, at).unwrap());
        let values = values.filter(|value| !value.is_null()).unique().collect_vec();
        ColumnStatistics {
            null_share: array.null_count() as f64 / array.len() as f64,
            distinct: Some(values.len() as f64),
            range: values.into_iter().minmax().into_option(),
            width: array.data_type().primitive_width().unwrap_or(11) as f64,
        }
    });
    let statistics = Statistics {
        rows: Rows(rows.num_rows() as u64),
        bytes: Bytes(0),
        columns: columns.collect(),
        sample: sampled.then(|| rows.clone()),
    };
    let (name, schema) = (name.to_owned(), rows.schema());
    let (location, format) = Default::default();
    let definition = TableDefinition { name, location, schema, declared: false, format };
    PinnedTable::new(Arc::new(Table::new(0, definition, statistics)), Default::default())
}

/// The query on one line. Panics if it reads a column out of reach, or if a type is not as declared.
pub(crate) fn outline(lowered: &Lowered) -> String {
    let mut walk = Walk { lowered, shared: Vec::new() };
    let mut parts = Vec::new();
    for relation in &lowered.query.shared {
        let (text, columns) = walk.visit(relation);
        parts.push(text);
        walk.shared.push(columns);
    }
    let (text, columns) = walk.visit(&lowered.query.root);
    walk.reads(&lowered.query.output, &columns);
    for (&id, field) in lowered.query.output.iter().zip_eq(lowered.schema.fields()) {
        assert_eq!(lowered.program.data_type(id).unwrap(), field.data_type());
    }
    parts.into_iter().chain([text]).join("; ")
}

struct Walk<'a> {
    lowered: &'a Lowered,
    shared: Vec<Vec<ColumnId>>,
}

impl Walk<'_> {
    fn reads(&self, wanted: &[ColumnId], reach: &[ColumnId]) -> String {
        assert!(wanted.iter().all(|id| reach.contains(id)), "{wanted:?} are not in {reach:?}");
        wanted.iter().map(|id| &self.lowered.query.columns[id.index()].name).join(", ")
    }

    fn expr(&self, id: ExprId, reach: &[ColumnId]) -> &str {
        self.reads(&self.lowered.query.exprs[id.index()].columns, reach);
        &self.lowered.query.exprs[id.index()].text
    }

    fn same_type(&self, a: ColumnId, b: ColumnId) {
        let program = &self.lowered.program;
        assert_eq!(program.data_type(a).unwrap(), program.data_type(b).unwrap());
    }

    fn visit(&self, relation: &Relation) -> (String, Vec<ColumnId>) {
        let (text, columns) = match relation {
            Relation::Scan { table, fields, filters, .. } => {
                let columns = fields.iter().map(|field| field.1).collect_vec();
                let filters = filters.iter().map(|&id| format!("[{}]", self.expr(id, &columns)));
                let name = &self.lowered.query.tables[table.index()].name;
                (format!("{name}{}", filters.format("")), columns)
            }
            Relation::Join { .. } => self.join(relation),
            Relation::Union { inputs, columns } => {
                (format!("union({})", self.branches(inputs, columns)), columns.clone())
            }
            Relation::Recursive { seed, step, columns, number, .. } => {
                let branches = self.branches([&**seed, &**step], columns);
                (format!("recursive({branches})"), [&columns[..], &[*number]].concat())
            }
            Relation::Shared { index, columns } => {
                let (own, read): (Vec<_>, Vec<_>) = columns.iter().copied().unzip();
                self.reads(&read, &self.shared[*index]);
                (format!("shared {index}"), own)
            }
            Relation::LastRound { columns } => {
                ("last round".to_owned(), columns.iter().map(|column| column.0).collect())
            }
            Relation::Filter { input, .. }
            | Relation::Project { input, .. }
            | Relation::Aggregate { input, .. }
            | Relation::Window { input, .. }
            | Relation::Unnest { input, .. }
            | Relation::Sort { input, .. }
            | Relation::Limit { input, .. } => {
                let (below, reach) = self.visit(input);
                let (text, columns) = self.step(relation, reach);
                (format!("{below} > {text}"), columns)
            }
        };
        assert!(columns.iter().all_unique(), "{text} yields {columns:?}");
        (text, columns)
    }

    fn branches<'r>(
        &self,
        all: impl IntoIterator<Item = &'r Relation>,
        ids: &[ColumnId],
    ) -> String {
        let visited = all.into_iter().map(|branch| self.visit(branch));
        visited.inspect(|(_, own)| assert_eq!(own, ids)).map(|(text, _)| text).join(" | ")
    }

    fn join(&self, join: &Relation) -> (String, Vec<ColumnId>) {
        let Relation::Join { kind, left, right, keys, residual } = join else { unreachable!() };
        let ((left, lefts), (right, rights)) = (self.visit(left), self.visit(right));
        let both = [&lefts[..], &rights].concat();
        assert!(both.iter().all_unique());
        let keys = keys.iter().map(|key| {
            self.same_type(key.left, key.right);
            let (a, b) = (self.reads(&[key.left], &lefts), self.reads(&[key.right], &rights));
            format!(" on {a} {} {b}", if key.null_safe { "<=>" } else { "=" })
        });
        let residual = residual.iter().map(|&id| format!(" if {}", self.expr(id, &both)));
        let condition = keys.chain(residual).join("");
        let (name, columns) = match *kind {
            JoinType::Mark(mark) => ("Mark".to_owned(), [lefts, vec![mark]].concat()),
            JoinType::Semi | JoinType::Anti => (format!("{kind:?}"), lefts),
            _ => (format!("{kind:?}"), both),
        };
        (format!("{name}({left} | {right}){condition}"), columns)
    }

    fn step(&self, step: &Relation, mut reach: Vec<ColumnId>) -> (String, Vec<ColumnId>) {
        let program = &self.lowered.program;
        let input = program.schema(&reach).unwrap();
        let text = match step {
            Relation::Filter { predicate, .. } => {
                format!("filter {}", self.expr(*predicate, &reach))
            }
            Relation::Project { columns, .. } => {
                for &(id, value) in columns {
                    let own = match value {
                        Value::Column(from) => {
                            input.field_with_name(&from.to_string()).unwrap().data_type().clone()
                        }
                        Value::Expr(expr) => {
                            program.scalar(expr, &input).unwrap().data_type(&input).unwrap()
                        }
                        Value::Null | Value::Number(_) => continue,
                    };
                    assert_eq!(program.data_type(id).unwrap(), &own);
                }
                reach = columns.iter().map(|column| column.0).collect();
                "project".to_owned()
            }
            Relation::Aggregate { aggregate, .. } => {
                let text = format!("group({})", self.reads(&aggregate.keys, &reach));
                reach = aggregate.group().to_vec();
                for call in &aggregate.calls {
                    let physical = program.aggregate(call.call, &input).unwrap().aggregate;
                    for (&id, state) in call.states.iter().zip_eq(physical.state_fields().unwrap())
                    {
                        assert_eq!(program.data_type(id).unwrap(), state.data_type());
                    }
                    reach.push(call.output);
                }
                text
            }
            Relation::Window { window, .. } => {
                for &(output, call) in &window.calls {
                    program.window(call, output, &input).unwrap();
                    reach.push(output);
                }
                format!("window({})", self.reads(&window.partition, &reach))
            }
            Relation::Unnest { lists, .. } => {
                let used: HashSet<_> = lists.iter().map(|list| list.list).collect();
                self.reads(&used.iter().copied().collect_vec(), &reach);
                reach.retain(|id| !used.contains(id));
                reach.extend(lists.iter().map(|list| list.element));
                "unnest".to_owned()
            }
            Relation::Sort { keys, .. } => {
                format!(
                    "sort({})",
                    self.reads(&keys.iter().map(|key| key.column).collect_vec(), &reach)
                )
            }
            Relation::Limit { skip, fetch, .. } => format!("limit({skip}, {fetch:?})"),
            _ => unreachable!(),
        };
        (text, reach)
    }
}
