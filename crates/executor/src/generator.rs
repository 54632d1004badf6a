//! `freight('shipments', scale, seed, disorder)`: a table of the freight data set, made where it is scanned.
//!
//! Its rows are those that `pivotwell generate` writes. Any worker can make any of them on its own,
//! so `CREATE TABLE … AS` fills all disks at once, and nothing is read or shuffled.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableFunction, TableFunctionImpl, TableProvider};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err, not_impl_err};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use itertools::Itertools;
use pivotwell_dialect::raise;
use pivotwell_freight::{Disorder, Freight, Table};
use pivotwell_protocol::{Error, SqlState};
use serde::{Deserialize, Serialize};

const NAME: &str = "freight";
const DEFAULT_SEED: u64 = 1;

pub fn function() -> (String, Arc<TableFunction>) {
    (NAME.to_owned(), Arc::new(TableFunction::new(NAME.to_owned(), Arc::new(Function))))
}

#[derive(Debug)]
struct Function;

/// Some columns of one table of one data set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generated {
    table: Table,
    freight: Freight,
    disorder: Disorder,
    fields: Vec<usize>,
}

impl TableFunctionImpl for Function {
    fn call(&self, arguments: &[Expr]) -> Result<Arc<dyn TableProvider>> {
        let texts = arguments.iter().map(|it| it.as_literal().filter(|it| !it.is_null()).map(text));
        let texts = texts.collect::<Option<Vec<_>>>().unwrap_or_default();
        let (name, scale, seed) = match &texts[..] {
            [name, scale] => (name, scale.parse().ok(), Some(DEFAULT_SEED)),
            [name, scale, seed] | [name, scale, seed, _] => {
                (name, scale.parse().ok(), seed.parse().ok())
            }
            _ => return Err(invalid("freight takes two to four constants".into())),
        };
        let disorder = texts.get(3).map_or(Ok(0.0), |share| share.parse());
        let disorder = disorder.map_err(|_| invalid("the disorder must be a number".into()))?;
        let disorder = Disorder::new(disorder).map_err(|error| invalid(error.to_string()))?;
        let table = Table::ALL.into_iter().find(|table| table.name() == *name);
        let table = table.ok_or_else(|| invalid(format!("freight has no table \"{name}\"")))?;
        let (Some(scale), Some(seed)) = (scale, seed) else {
            return Err(invalid("the scale must be a number, and the seed a whole one".into()));
        };
        let freight = Freight::new(scale, seed).map_err(|error| invalid(error.to_string()))?;
        let fields = (0..freight.schema(table).fields().len()).collect();
        Ok(Arc::new(Generated { table, freight, disorder, fields }))
    }
}

fn text(value: &ScalarValue) -> String {
    match value.cast_to(&DataType::Utf8) {
        Ok(ScalarValue::Utf8(Some(text))) => text,
        _ => String::new(),
    }
}

fn invalid(message: String) -> DataFusionError {
    let names = Table::ALL.map(Table::name).join(", ");
    let error = Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(format!(
        "Write freight('table', scale, seed, disorder). The tables are {names}."
    ));
    raise(error)
}

impl Generated {
    pub fn with_fields(&self, fields: Vec<usize>) -> Self {
        Self { fields, ..self.clone() }
    }

    pub fn row_count(&self) -> u64 {
        self.freight.rows(self.table)
    }

    /// The first of these rows: as many as make one batch.
    pub fn batch(&self, rows: Range<u64>) -> Result<RecordBatch> {
        let mut batches = self.freight.batches_at(self.table, rows.clone(), self.disorder);
        let Some(batch) = batches.next() else {
            return internal_err!("{} has no rows {rows:?}", self.table.name());
        };
        let (batch, schema) = (batch.project(&self.fields)?, self.schema());
        if self.fields.is_empty() {
            return Ok(batch);
        }
        let columns = batch.columns().iter().zip(schema.fields());
        let columns = columns.map(|(column, field)| cast(column, field.data_type()));
        Ok(RecordBatch::try_new(schema.clone(), columns.try_collect()?)?)
    }
}

#[async_trait]
impl TableProvider for Generated {
    /// That of an external table over the same data.
    fn schema(&self) -> SchemaRef {
        let all = self.freight.schema(self.table);
        let fields = self.fields.iter().map(|&at| all.field(at)).map(|field| {
            Field::new(field.name(), crate::file_types::column_type(field.data_type()), true)
        });
        Arc::new(Schema::new(fields.collect_vec()))
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        _state: &dyn Session,
        _projection: Option<&Vec<usize>>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        not_impl_err!("{NAME} can be read only by workers")
    }
}
