//! The program of a query: what its column, expression and table ids mean.
//!
//! The planner and the scheduler see only ids. The program goes to each worker once a query, and
//! every fragment is compiled against it.
//!
//! - An expression reads unqualified columns that are named by their [`ColumnId`], such as `c17`.
//! - Every column is nullable.
//! - An expression is kept as it came back from its encoding, so the coordinator types the very
//!   expression that the workers run, and one that cannot travel is refused when it is added.

mod blanked;
#[cfg(test)]
mod edge_values;
mod enclosed;
#[cfg(test)]
mod tests;
mod wire;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, internal_datafusion_err, internal_err};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::physical_expr::aggregate::{
    AggregatePhysicalExpressions, LoweredAggregate, LoweredAggregateBuilder,
};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr, create_physical_sort_exprs};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::create_window_expr;
use pivotwell_formats::write::WRITTEN_FILE;
use pivotwell_operators::kernels;
use pivotwell_protocol::{ColumnId, Csv, ExprId, TableId, TableSample, Target};
use pivotwell_visit::TreeNode;
use serde::{Deserialize, Serialize};

pub use self::enclosed::enclose;
use crate::compile::changes::ChangeColumns;
use crate::generator::Generated;

#[derive(Clone, Debug, Default)]
pub struct Program {
    fields: Vec<FieldRef>,
    exprs: Vec<Expr>,
    tables: Vec<Table>,
    writing: Option<Writing>,
    encoded: wire::Encoded,
}

/// A source of rows. A scan names its fields by their position.
#[derive(Clone, Debug, PartialEq)]
pub enum Table {
    /// Its files come with each slice.
    Parquet {
        name: String,
        schema: SchemaRef,
    },
    Csv {
        schema: SchemaRef,
        csv: Csv,
    },
    /// Rows that travel in the program: `VALUES`, the row of a bare `SELECT`, a system table.
    Batch(RecordBatch),
    /// One `Int64` field, which is `start + n * step` in row `n`.
    Series {
        start: i64,
        step: i64,
    },
    Generated(Generated),
    /// The rows of a table of files that `TABLESAMPLE` takes.
    Sampled(Box<Table>, TableSample),
}

/// What becomes of the result's rows, if they do not go to the client.
#[derive(Clone, Debug)]
pub struct Writing {
    pub target: Target,
    /// That of the files.
    pub schema: SchemaRef,
    /// The positions of the columns in which a text with a NUL is an error. Values that are only carried
    /// over, as by a compaction, are not checked, since earlier versions stored such texts.
    pub new_columns: Vec<usize>,
    /// The result's one column, which describes them.
    pub files: ColumnId,
    /// Set if the rows are [changes](crate::compile::changes).
    pub changes: Option<ChangeColumns>,
}

/// An expression, for another process.
#[derive(Serialize, Deserialize)]
pub struct SentExpr(wire::EncodedExpr);

#[derive(Serialize, Deserialize)]
pub struct SentTable(wire::EncodedTable);

impl SentExpr {
    pub fn of(expr: &Expr) -> Result<Self> {
        wire::encode_expr(expr).map(Self)
    }

    pub fn decode(&self, functions: &TaskContext) -> Result<Expr> {
        wire::decode_expr(&self.0, functions)
    }
}

impl SentTable {
    pub fn of(table: &Table) -> Result<Self> {
        wire::encode_table(table).map(Self)
    }

    pub fn decode(&self) -> Result<Table> {
        wire::decode_table(&self.0)
    }
}

impl Table {
    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::Parquet { schema, .. } | Self::Csv { schema, .. } => schema.clone(),
            Self::Sampled(table, _) => table.schema(),
            Self::Batch(batch) => batch.schema(),
            Self::Generated(generated) => generated.schema(),
            Self::Series { .. } => {
                Arc::new(Schema::new(vec![Field::new("value", DataType::Int64, true)]))
            }
        }
    }

    /// These rows of a table that has no files. A series is made on the spot, so ask for one
    /// batch at a time. Of generated rows that are wide, only the first few are made.
    pub fn rows(&self, rows: Range<u64>) -> Result<RecordBatch> {
        match self {
            Self::Batch(batch) if rows.start <= rows.end && rows.end <= batch.num_rows() as u64 => {
                Ok(batch.slice(rows.start as usize, (rows.end - rows.start) as usize))
            }
            Self::Series { start, step } => {
                // The product may wrap on the way to a value that fits.
                let values = rows.map(|row| start.wrapping_add(step.wrapping_mul(row as i64)));
                let values = Arc::new(Int64Array::from_iter_values(values));
                Ok(RecordBatch::try_new(self.schema(), vec![values])?)
            }
            Self::Generated(generated) => generated.batch(rows),
            _ => internal_err!("the program does not hold rows {rows:?} of this table"),
        }
    }
}

impl Program {
    /// The column's field wherever its values travel.
    pub fn field(&self, id: ColumnId) -> Result<&FieldRef> {
        self.fields.get(id.index()).ok_or_else(|| internal_datafusion_err!("no column {id}"))
    }

    pub fn data_type(&self, id: ColumnId) -> Result<&DataType> {
        Ok(self.field(id)?.data_type())
    }

    pub fn schema(&self, columns: &[ColumnId]) -> Result<SchemaRef> {
        let fields = columns.iter().map(|&id| self.field(id).cloned());
        Ok(Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?)))
    }

    pub fn expr(&self, id: ExprId) -> Result<&Expr> {
        self.exprs.get(id.index()).ok_or_else(|| internal_datafusion_err!("no expression {id}"))
    }

    pub fn table(&self, id: TableId) -> Result<&Table> {
        self.tables.get(id.index()).ok_or_else(|| internal_datafusion_err!("no table {id}"))
    }

    /// A scalar expression, bound to the positions of its columns in `input`.
    pub fn scalar(&self, id: ExprId, input: &SchemaRef) -> Result<Arc<dyn PhysicalExpr>> {
        bind(self.expr(id)?, input)
    }

    /// An aggregate call over `input`, with its `FILTER` and `ORDER BY`. Its `field()` and
    /// `state_fields()` have the types of the call's output and state columns.
    pub fn aggregate(&self, id: ExprId, input: &SchemaRef) -> Result<LoweredAggregate> {
        let logical = DFSchema::try_from(input.clone())?;
        let (props, context) = (ExecutionProps::new(), PhysicalPlanningContext::default());
        let call = LoweredAggregateBuilder::new(self.expr(id)?, &logical, input, &props, &context);
        let mut call = call.with_name(id.to_string()).build()?;
        let AggregatePhysicalExpressions { args, order_by_exprs } =
            call.aggregate.all_expressions();
        let ours = |exprs: Vec<_>| -> Result<Vec<_>> {
            exprs.into_iter().map(|it| for_workers(it, input)).collect()
        };
        let faster = call.aggregate.with_new_expressions(ours(args)?, ours(order_by_exprs)?);
        call.aggregate = faster.map_or(call.aggregate, Arc::new);
        call.filter = call.filter.map(|it| for_workers(it, input)).transpose()?;
        Ok(call)
    }

    /// A window call over `input`, whose result is named after `output`.
    pub fn window(
        &self,
        id: ExprId,
        output: ColumnId,
        input: &SchemaRef,
    ) -> Result<Arc<dyn WindowExpr>> {
        match self.expr(id)? {
            Expr::WindowFunction(call) => bind_window(call, output, input),
            other => internal_err!("{other} is not a window function"),
        }
    }

    /// The bytes of its largest constant, which an expression may copy into every row.
    pub fn widest_constant(&self) -> usize {
        let mut widest = 0;
        for expr in &self.exprs {
            let _ = expr.apply(|part| {
                widest = widest.max(part.as_literal().map_or(0, |value| value.size()));
                Ok(TreeNodeRecursion::Continue)
            });
        }
        widest
    }

    pub fn add_column(&mut self, data_type: DataType) -> Result<ColumnId> {
        self.encoded.columns.push(wire::encode_type(&data_type)?);
        let id = ColumnId(self.fields.len() as u32);
        self.fields.push(field(id, data_type));
        Ok(id)
    }

    /// Functions travel by name, and are looked up in `functions`.
    pub fn add_expr(&mut self, expr: &Expr, functions: &TaskContext) -> Result<ExprId> {
        let encoded = wire::encode_expr(expr)?;
        self.exprs.push(wire::decode_expr(&encoded, functions)?);
        self.encoded.exprs.push(encoded);
        Ok(ExprId(self.exprs.len() as u32 - 1))
    }

    /// For an [unread](Self::unread) program.
    pub fn replace_expr(&mut self, id: ExprId, expr: &Expr) -> Result<()> {
        let own = self.encoded.exprs.get_mut(id.index());
        *own.ok_or_else(|| internal_datafusion_err!("no expression {id}"))? =
            wire::encode_expr(expr)?;
        Ok(())
    }

    pub fn add_table(&mut self, table: Table) -> Result<TableId> {
        self.encoded.tables.push(wire::encode_table(&table)?);
        self.tables.push(table);
        Ok(TableId(self.tables.len() as u32 - 1))
    }

    /// Returns the schema that the result has from now on.
    pub fn write_to(
        &mut self,
        target: Target,
        schema: SchemaRef,
        new_columns: Vec<usize>,
        changes: Option<ChangeColumns>,
    ) -> Result<SchemaRef> {
        let writing =
            Writing { target, schema, new_columns, changes, files: self.add_column(WRITTEN_FILE)? };
        self.encoded.writing = Some(wire::encode_writing(&writing)?);
        let files = self.writing.insert(writing).files;
        self.schema(&[files])
    }

    /// Whether it has a `TABLESAMPLE`. It can tell even if it is [unread](Self::unread).
    pub fn takes_a_sample(&self) -> bool {
        self.encoded.tables.iter().any(|table| matches!(table, wire::EncodedTable::Sampled(..)))
    }

    pub fn writing(&self) -> Option<&Writing> {
        self.writing.as_ref()
    }

    pub fn encode(&self) -> bytes::Bytes {
        self.encoded.to_bytes()
    }

    /// Notes whether the query reads a view that hides rows from its user.
    pub fn set_hides_rows(&mut self, hides_rows: bool) {
        self.encoded.hides_rows = hides_rows;
    }

    pub fn reads_hiding_view(&self) -> bool {
        self.encoded.hides_rows
    }

    /// What [`Self::set_hides_rows`] noted in an encoded program.
    pub fn hides_rows(bytes: &[u8]) -> bool {
        postcard::take_from_bytes(bytes).is_ok_and(|(hides_rows, _)| hides_rows)
    }

    /// A program that knows only its columns. It can be given a target, and be encoded again.
    pub fn unread(bytes: &[u8]) -> Result<Self> {
        let encoded = wire::Encoded::from_bytes(bytes)?;
        let fields = (encoded.columns.iter().zip(0..))
            .map(|(bytes, id)| Ok(field(ColumnId(id), wire::decode_type(bytes)?)));
        Ok(Self { fields: fields.collect::<Result<_>>()?, encoded, ..Self::default() })
    }

    pub fn decode(bytes: &[u8], state: &SessionState) -> Result<Self> {
        let Self { fields, encoded, .. } = Self::unread(bytes)?;
        let functions = state.task_ctx();
        let exprs = encoded.exprs.iter().map(|expr| wire::decode_expr(expr, &functions));
        Ok(Self {
            fields,
            exprs: exprs.collect::<Result<_>>()?,
            tables: encoded.tables.iter().map(wire::decode_table).collect::<Result<_>>()?,
            writing: encoded.writing.as_ref().map(wire::decode_writing).transpose()?,
            encoded,
        })
    }
}

/// The expression that reads a column.
pub fn column(id: ColumnId) -> Expr {
    Expr::Column(datafusion::common::Column::new_unqualified(id.to_string()))
}

/// The column that a field or a column expression of this name stands for.
pub fn column_id(name: &str) -> Option<ColumnId> {
    name.strip_prefix('c')?.parse().ok().map(ColumnId)
}

/// Binds a scalar expression to the positions of its columns in `input`.
pub fn bind(expr: &Expr, input: &SchemaRef) -> Result<Arc<dyn PhysicalExpr>> {
    let logical = DFSchema::try_from(input.clone())?;
    let (props, context) = (ExecutionProps::new(), PhysicalPlanningContext::default());
    let expr = enclosed::with_attempts(expr.clone(), &logical)?;
    for_workers(create_physical_expr(&expr, &logical, &props, &context)?, input)
}

/// With our own kernels, and with nothing read beneath a NULL.
fn for_workers(expr: Arc<dyn PhysicalExpr>, input: &Schema) -> Result<Arc<dyn PhysicalExpr>> {
    blanked::with_blanked_operands(kernels::accelerated(expr, input)?, input)
}

/// DataFusion's own binding would refuse a frame that ends before it starts, and takes 40 days for
/// less than a month.
pub(crate) fn bind_window(
    call: &WindowFunction,
    output: ColumnId,
    input: &SchemaRef,
) -> Result<Arc<dyn WindowExpr>> {
    let logical = DFSchema::try_from(input.clone())?;
    let (props, context) = (ExecutionProps::new(), PhysicalPlanningContext::default());
    let (params, one) = (&call.params, |it| create_physical_expr(it, &logical, &props, &context));
    create_window_expr(
        &call.fun,
        output.to_string(),
        &params.args.iter().map(one).collect::<Result<Vec<_>>>()?,
        &params.partition_by.iter().map(one).collect::<Result<Vec<_>>>()?,
        &create_physical_sort_exprs(&params.order_by, &logical, &props, &context)?,
        Arc::new(params.window_frame.clone()),
        input.clone(),
        params.null_treatment == Some(NullTreatment::IgnoreNulls),
        params.distinct,
        params.filter.as_deref().map(one).transpose()?,
    )
}

fn field(id: ColumnId, data_type: DataType) -> FieldRef {
    Arc::new(Field::new(id.to_string(), data_type, true))
}
