//! Gives scans the columns by which the planner can leave their wide ones behind, and fetch them late.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use pivotwell_executor::program::Table;

use super::Lowering;
use crate::selectivity::Profile;

impl Lowering {
    /// A query that reads a view which hides rows gets none: a fetch would show where its rows lie.
    ///
    /// Nor does one with a recursion. A `LIMIT` that ends it reruns a copy of the first plan for later
    /// rounds, and that copy would miss the fetches that are added or taken back meanwhile.
    pub(super) fn define_row_positions(&mut self) -> Result<()> {
        if self.definitions.hides_rows || !self.round_numbers.is_empty() {
            return Ok(());
        }
        let definitions = &mut self.definitions;
        for &(table, first_column) in &self.scans {
            if !matches!(definitions.program.table(table)?, Table::Parquet { .. }) {
                continue;
            }
            let listing = &definitions.tables[table.index()];
            let (name, rows) = (format!("row of {}", listing.name), listing.catalog_rows);
            let mut define = || {
                let id = definitions.column(
                    &name,
                    &DataType::Int64,
                    Profile::of_type(&DataType::Int64),
                )?;
                definitions.columns[id.index()].distinct = Some(rows.0 as f64);
                Result::<_>::Ok(id)
            };
            let positions = [define()?, define()?];
            definitions.columns[first_column.index()].row_positions = Some(positions);
        }
        Ok(())
    }
}
