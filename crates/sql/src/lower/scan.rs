//! The leaves of a plan: tables of files, rows that travel in the program, and the last round of a
//! recursive query.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::Schema;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{
    DFSchema, Result, ScalarValue, internal_datafusion_err, internal_err, not_impl_err,
};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, TableScan, Values};
use itertools::Itertools;
use pivotwell_formats::scan::Rules;
use pivotwell_planner::query::{self, Relation, TableSnapshot};
use pivotwell_protocol::{Bytes, ColumnId, ROW_POSITION, Rows, SortKey, TableId};
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::zones;
use pivotwell_visit::TreeNode;

use super::snapshot::Snapshot;
use super::{Lowering, Node, address, resolve};
use crate::selectivity::Profile;
use crate::tables::{PinnedTable, Pruned, Selection};
use pivotwell_executor::program::{self, Table};

const ROWS_FOR_WIDTHS: u64 = 64;

/// What to call scanned columns: a field's name, after its table's alias if it is not unique.
pub(super) struct Names {
    /// By the address of the scan.
    aliases: HashMap<usize, String>,
    repeated: HashSet<String>,
}

impl Names {
    pub fn of(plan: &LogicalPlan) -> Result<Self> {
        let (mut aliases, mut fields) = (HashMap::new(), Vec::new());
        plan.apply(|node| {
            match node {
                LogicalPlan::TableScan(scan) => fields.extend(scan.projected_schema.fields()),
                LogicalPlan::SubqueryAlias(alias) if !alias.alias.table().starts_with("__") => {
                    if let LogicalPlan::TableScan(scan) = alias.input.as_ref() {
                        aliases.insert(address(scan), alias.alias.table().to_owned());
                    }
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        let repeated = fields.into_iter().map(|field| field.name()).duplicates().cloned().collect();
        Ok(Self { aliases, repeated })
    }

    fn of_field(&self, scan: &TableScan, field: &str) -> String {
        if !self.repeated.contains(field) {
            return field.to_owned();
        }
        let alias = self.aliases.get(&address(scan));
        format!("{}.{field}", alias.map_or(scan.table_name.table(), String::as_str))
    }
}

impl Lowering {
    pub(super) fn scan(&mut self, scan: &TableScan) -> Result<Node> {
        let provider = source_as_provider(&scan.source)?;
        if let Some(table) = provider.downcast_ref::<PinnedTable>() {
            return self.pinned(scan, table);
        }
        if let Some(table) = provider.downcast_ref::<CteWorkTable>() {
            return self.last_round(scan, table.name());
        }
        let snapshot = self.snapshots.get(&address(scan)).cloned();
        let snapshot = snapshot.ok_or_else(|| internal_datafusion_err!("a scan was not read"))?;
        self.inline(scan.table_name.table(), snapshot, &scan.projected_schema)
    }

    pub(super) fn pinned(&mut self, scan: &TableScan, pinned: &PinnedTable) -> Result<Node> {
        let (schema, statistics) = (scan.source.schema(), pinned.catalog_statistics());
        let projected = projected(scan);
        let (sample, filters) = pivotwell_dialect::split_sample(&scan.filters)?;
        let filtered = filters.iter().flat_map(Expr::column_refs);
        let filtered: Vec<_> =
            filtered.map(|column| schema.index_of(&column.name)).try_collect()?;
        let source = self.definitions.estimator.add_sample(statistics.sample.clone());
        let mut fields = Vec::new();
        for &position in projected.iter().chain(&filtered).sorted().dedup() {
            let field = schema.field(position);
            let profile = Profile::of_catalog(field.data_type(), statistics, source, position);
            let name = self.names.of_field(scan, field.name());
            fields.push((position, self.definitions.column(&name, field.data_type(), profile)?));
        }
        let ids: HashMap<_, _> = fields.iter().copied().collect();
        for key in self.table_keys.unique_in(&pinned.table().definition.name) {
            let columns = key.iter().map(|name| ids.get(&schema.index_of(name).ok()?).copied());
            self.scanned_keys.extend(columns.collect::<Option<Vec<_>>>());
        }
        let filters = (filters.iter().flat_map(split_conjunction))
            .map(|filter| resolve(filter, |column| Ok(ids[&schema.index_of(&column.name)?])));
        let filters: Vec<_> = filters.try_collect()?;
        let selection = self.listings.get(&address(scan)).cloned();
        let selection =
            selection.ok_or_else(|| internal_datafusion_err!("a scan was not listed"))?;
        let position_field = fields.last_mut().filter(|it| pinned.position_column() == Some(it.0));
        let reads_positions = position_field.map(|field| field.0 = ROW_POSITION).is_some();
        for &(position, column) in fields.iter().filter(|it| it.0 != ROW_POSITION) {
            let field = schema.field(position);
            let is_as_written =
                !Rules::of(pinned.table().definition.schema.field(position)).changes_values();
            if pinned.binds_by_name()
                && is_as_written
                && !selection.constant_columns.contains(field.name())
            {
                self.definitions.set_zone(column, zones::key(field.name(), field.data_type()));
            }
        }
        let share = match &selection.pruned {
            Pruned::No => 1.0,
            Pruned::ToShare(share) => *share,
            Pruned::ByFilters(positions) => {
                let deciding = positions.iter().filter_map(|&at| filters.get(at)).collect_vec();
                self.definitions.estimator.conjunction(&deciding).1
            }
        };
        let (mut filters, selectivity) = self.definitions.scan_filters(filters)?;
        let mut selectivity = (selectivity / share.max(f64::MIN_POSITIVE)).min(1.0);
        let mut table = self.pinned_table(pinned, selection, share)?;
        if let Some(sample) = sample {
            let filter;
            (table, filter) = self.definitions.sample_of(table, sample)?;
            selectivity *= self.definitions.exprs[filter.index()].selectivity;
            filters.insert(0, filter);
        }
        // Late columns would need a second field of positions, and a scan has at most one.
        self.scans
            .extend(fields.first().filter(|_| !reads_positions).map(|field| (table, field.1)));
        self.audit(scan, pinned, &fields)?;
        Ok(Node {
            relation: Relation::Scan { table, fields, filters, selectivity },
            columns: projected.iter().map(|position| ids[position]).collect(),
        })
    }

    /// To the planner, what is left of a table after pruning is a table of its own, which the
    /// catalog takes to be this `share` of the whole.
    fn pinned_table(
        &mut self,
        pinned: &PinnedTable,
        Selection { files, rows, pruned, .. }: Selection,
        share: f64,
    ) -> Result<TableId> {
        let (name, whole) = (pinned.name().to_owned(), pruned == Pruned::No);
        if let Some(&id) = self.pinned_tables.get(&name).filter(|_| whole) {
            return Ok(id);
        }
        let catalog_rows = pinned.catalog_statistics().rows;
        let listing = query::Table {
            name: name.clone(),
            sorted_by: None,
            catalog_rows: if whole {
                catalog_rows
            } else {
                Rows((catalog_rows.0 as f64 * share).ceil() as u64)
            },
            files,
        };
        let table = pinned.for_program().map_err(pivotwell_dialect::raise)?;
        let id = self.definitions.table(table, listing)?;
        if whole {
            self.pinned_tables.insert(name, id);
            self.counted.push((pinned.table().clone(), rows));
        }
        Ok(id)
    }

    fn last_round(&mut self, scan: &TableScan, name: &str) -> Result<Node> {
        let Some((_, all)) = self.recursions.iter().rfind(|(own, _)| own == name) else {
            return not_impl_err!(
                "recursive reference to query \"{name}\" must not appear within a subquery"
            );
        };
        let read = projected(scan).into_iter().map(|position| all[position]).collect_vec();
        let columns: Vec<_> = read.iter().map(|&id| self.definitions.copy_of(id)).try_collect()?;
        let pairs = columns.iter().copied().zip(read).collect();
        Ok(Node { relation: Relation::LastRound { columns: pairs }, columns })
    }

    pub(super) fn values(&mut self, values: &Values) -> Result<Node> {
        let batch = batch(&values.schema, columns_of(values)?, values.values.len())?;
        self.inline("VALUES", batch, &values.schema)
    }

    pub(super) fn empty(&mut self, empty: &EmptyRelation) -> Result<Node> {
        if empty.produce_one_row {
            let nulls = empty.schema.fields().iter().map(|f| new_null_array(f.data_type(), 1));
            return self.inline(
                "one row",
                batch(&empty.schema, nulls.collect(), 1)?,
                &empty.schema,
            );
        }
        let columns = self.definitions.unknown_columns(&empty.schema)?;
        Ok(Node {
            relation: Relation::Union { inputs: Vec::new(), columns: columns.clone() },
            columns,
        })
    }

    /// Scans the first fields of a table that travels in the program, one for each of `schema`.
    fn inline(&mut self, name: &str, snapshot: Snapshot, schema: &DFSchema) -> Result<Node> {
        let Snapshot { table, rows } = snapshot;
        let (mut columns, mut row_width) = (Vec::new(), 0.0);
        let first = match &table {
            Table::Generated(generated) => Some(generated.batch(0..ROWS_FOR_WIDTHS)?),
            _ => None,
        };
        for (position, (named, own)) in
            schema.fields().iter().zip(table.schema().fields()).enumerate()
        {
            let profile = match &table {
                Table::Batch(batch) => Profile::of_array(batch.column(position)),
                Table::Series { start, step } => Profile::of_series(*start, *step, rows),
                Table::Generated(_)
                | Table::Parquet { .. }
                | Table::Csv { .. }
                | Table::Sampled(..) => {
                    let mut profile = Profile::of_type(own.data_type());
                    let seen = first.as_ref().map(|it| Profile::of_array(it.column(position)));
                    profile.width = seen.map_or(profile.width, |seen| seen.width);
                    profile
                }
            };
            row_width += profile.width;
            columns.push(self.definitions.column(named.name(), own.data_type(), profile)?);
        }
        if let Table::Batch(batch) = &table {
            self.definitions.catalog_rows.tables.push((batch.clone(), columns.clone()));
        }
        let size = Bytes((rows as f64 * row_width) as u64);
        let files = TableSnapshot::of_computed(Rows(rows), size);
        let sorted_by = match (&table, &columns[..]) {
            (Table::Series { step, .. }, &[column]) => {
                Some(SortKey { column, descending: *step < 0, nulls_first: false })
            }
            _ => None,
        };
        let name = name.to_owned();
        let listing = query::Table { name, catalog_rows: Rows(rows), files, sorted_by };
        let table = self.definitions.table(table, listing)?;
        let fields = columns.iter().copied().enumerate().collect();
        let relation = Relation::Scan { table, fields, filters: Vec::new(), selectivity: 1.0 };
        Ok(Node { relation, columns })
    }
}

/// The positions in the table of the fields that a scan yields.
pub(super) fn projected(scan: &TableScan) -> Vec<usize> {
    scan.projection.clone().unwrap_or_else(|| (0..scan.projected_schema.fields().len()).collect())
}

fn columns_of(values: &Values) -> Result<Vec<arrow::array::ArrayRef>> {
    let columns = values.schema.fields().iter().enumerate().map(|(position, field)| {
        let cells = values.values.iter().map(|row| constant(&row[position]));
        let cells = cells.map(|cell| cell?.cast_to(field.data_type()));
        cells.process_results(|cells| ScalarValue::iter_to_array(cells))?
    });
    columns.collect()
}

/// Computes an optimized plan of `VALUES`, or of one row, and projections. It fails for any other.
pub fn constant_rows(plan: &LogicalPlan) -> Result<RecordBatch> {
    let (columns, rows) = match plan {
        LogicalPlan::Values(values) => (columns_of(values)?, values.values.len()),
        LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, .. }) => (Vec::new(), 1),
        LogicalPlan::Projection(select) => {
            let (input, schema) = (constant_rows(&select.input)?, select.input.schema());
            let columns = select.expr.iter().map(|expr| {
                let expr =
                    resolve(expr, |column| Ok(ColumnId(schema.index_of_column(column)? as u32)))?;
                program::bind(&expr, input.schema_ref())?
                    .evaluate(&input)?
                    .into_array(input.num_rows())
            });
            (columns.try_collect()?, input.num_rows())
        }
        _ => return not_impl_err!("the rows are not constant"),
    };
    let fields = (0..).zip(plan.schema().fields());
    let fields = fields.map(|(at, it)| {
        arrow::datatypes::Field::new(ColumnId(at).to_string(), it.data_type().clone(), true)
    });
    Ok(batch_of(Arc::new(Schema::new(fields.collect_vec())), columns, rows)?)
}

/// The value of a cell of `VALUES`.
fn constant(cell: &Expr) -> Result<ScalarValue> {
    if let Expr::Literal(value, _) = cell {
        return Ok(value.clone());
    }
    let cell = resolve(cell, |column| internal_err!("VALUES reads {column}"))?;
    let row = batch_of(Arc::new(Schema::empty()), Vec::new(), 1)?;
    let value = program::bind(&cell, row.schema_ref())?.evaluate(&row)?;
    ScalarValue::try_from_array(&value.into_array(1)?, 0)
}

fn batch(schema: &DFSchema, arrays: Vec<arrow::array::ArrayRef>, rows: usize) -> Result<Snapshot> {
    let fields = schema.fields().iter().zip(&arrays).map(|(field, array)| {
        arrow::datatypes::Field::new(field.name(), array.data_type().clone(), true)
    });
    let schema = Arc::new(Schema::new(fields.collect_vec()));
    let batch = batch_of(schema, arrays, rows)?;
    Ok(Snapshot { table: Table::Batch(batch), rows: rows as u64 })
}
