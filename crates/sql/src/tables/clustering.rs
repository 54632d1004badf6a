//! The queries behind `CLUSTER BY`: one that sorts files, and one that finds rows again afterwards.
//!
//! Deletes name rows by position, which a sort changes. So sorted files have one more column than their table,
//! with each row's position among the files that were sorted.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{Column, JoinType, Result as PlanResult};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::{LogicalPlanBuilder, ident};
use pivotwell_catalog::{Table, TableDefinition};
use pivotwell_dialect::to_error;
use pivotwell_protocol::{Bytes, FileId, Result};
use pivotwell_snapshot::FileTree;

use super::{PinnedTable, Tables};
use crate::lower::{Lowered, lower};
use crate::statistics;

const FORMER_POSITION: &str = "__former position";
const POSITION: &str = "__position";

/// The schema of sorted files, given that of the table's other files.
pub fn with_former_position(files: &Schema) -> SchemaRef {
    let former = Arc::new(Field::new(FORMER_POSITION, DataType::Int64, false));
    Arc::new(Schema::new([files.fields(), &[former][..]].concat()))
}

impl Tables {
    /// Like [`Self::rows_of`], sorted by these `columns`, and with each row's position last.
    pub async fn clustered_rows_of(
        &self,
        table: Arc<Table>,
        wanted: &[FileId],
        columns: &[usize],
    ) -> Result<Lowered> {
        let files = self.only_files(&table, wanted).await?;
        let keys = columns
            .iter()
            .map(|&at| ident(table.definition.schema.field(at).name()).sort(true, false));
        let plan = scan_with_positions(self.with_layout(table.clone(), files)?)
            .and_then(|rows| rows.sort(keys)?.build());
        lower(&plan.map_err(to_error)?, &self.0.base).await
    }

    /// A query for the positions in the `sorted` files of the live rows that have these `former` positions.
    /// The caller keeps the files from being deleted.
    pub async fn rows_formerly_at(
        &self,
        table: &Arc<Table>,
        sorted: FileTree,
        former: Vec<i64>,
    ) -> Result<Lowered> {
        let (schema, rows) = (with_former_position(&Schema::empty()), sorted.summary().live_rows());
        let files = self.files_of(std::slice::from_ref(table)).await?.remove(0).with_files(sorted);
        let only_positions = Table {
            statistics: statistics::from_footers(&schema, rows, [Bytes(8 * rows.0)].into_iter()),
            definition: TableDefinition::stored(table.definition.name.clone(), schema.clone()),
            ..Table::clone(table)
        };
        let plan = || {
            let wanted = RecordBatch::try_new(schema, vec![Arc::new(Int64Array::from(former))])?;
            let keys = (
                vec![Column::new(Some("files"), FORMER_POSITION)],
                vec![Column::new(Some("wanted"), FORMER_POSITION)],
            );
            scan_with_positions(PinnedTable::new(only_positions.into(), files))?
                .join(scan_batch("wanted", wanted)?.build()?, JoinType::LeftSemi, keys, None)?
                .project([ident(POSITION)])?
                .build()
        };
        lower(&plan().map_err(to_error)?, &self.0.base).await
    }
}

fn scan_with_positions(table: PinnedTable) -> PlanResult<LogicalPlanBuilder> {
    let source = table.with_positions(POSITION)?;
    LogicalPlanBuilder::scan("files", provider_as_source(Arc::new(source)), None)
}

/// Its `rows` travel in the query's program.
pub(super) fn scan_batch(name: &str, rows: RecordBatch) -> PlanResult<LogicalPlanBuilder> {
    let source = MemTable::try_new(rows.schema(), vec![vec![rows]])?;
    LogicalPlanBuilder::scan(name, provider_as_source(Arc::new(source)), None)
}
