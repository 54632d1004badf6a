//! Rules out row groups and pages by their statistics. Whatever is in doubt is read.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, UInt64Array};
use arrow::compute::cast;
use arrow::compute::kernels::cmp;
use arrow::datatypes::{DataType, Float64Type, Int64Type, Schema, SchemaRef};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, TryCastExpr, lit};
use datafusion::physical_expr::{PhysicalExpr, conjunction, split_conjunction};
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use parquet::arrow::arrow_reader::RowSelection;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::RowGroupMetaData;
use pivotwell_protocol::{FileRows, TableSample};
use pivotwell_visit::TreeNode;
use roaring::RoaringTreemap;

use super::bloom::Lookup;
use super::files::OpenFile;
use super::positions::PickedRows;
use super::table_sample::Sampler;
use pivotwell_operators::kernels::with_stock_casts;
use pivotwell_operators::runtime_filter::{FewKeys, KeyFilter};
use pivotwell_runtime::zones;

/// Rows of one row group that may pass. The selection covers the whole row group.
pub(super) struct Wanted {
    pub row_group: usize,
    /// Of its first row, in the query's snapshot of its table.
    pub position: u64,
    pub rows: RowSelection,
}

pub(super) fn between(
    key: Arc<dyn PhysicalExpr>,
    (least, most): &(ScalarValue, ScalarValue),
) -> Arc<dyn PhysicalExpr> {
    let from = BinaryExpr::new(key.clone(), Operator::GtEq, lit(least.clone()));
    let to = BinaryExpr::new(key, Operator::LtEq, lit(most.clone()));
    Arc::new(BinaryExpr::new(Arc::new(from), Operator::And, Arc::new(to)))
}

/// DataFusion casts the bounds of a column along with its values. But the earliest timestamp need
/// not have the earliest time of day, and the least integer need not be false.
fn casts_out_of_order(test: &Arc<dyn PhysicalExpr>, fields: &Schema) -> bool {
    let is_instant =
        |it: &DataType| matches!(it, DataType::Date32 | DataType::Date64 | DataType::Timestamp(..));
    let is_clock = |it: &DataType| matches!(it, DataType::Time32(_) | DataType::Time64(_));
    let kinds =
        [DataType::is_numeric, DataType::is_string, DataType::is_binary, is_instant, is_clock];
    let search = test.exists(|part| {
        if part.downcast_ref::<CastExpr>().is_none() && part.downcast_ref::<TryCastExpr>().is_none()
        {
            return Ok(false);
        }
        let (from, to) = (part.children()[0].data_type(fields)?, part.data_type(fields)?);
        Ok(from != to && !kinds.iter().any(|is| is(&from) && is(&to)))
    });
    search.unwrap_or(true)
}

/// Tells from statistics which row groups or pages may have a row that passes.
enum Test {
    Predicate(Arc<PruningPredicate>),
    /// The column of this name must have one of a runtime filter's few integer keys.
    Keys(String, Arc<KeyFilter>),
    /// The column of this name must have a value in one of a runtime filter's spans.
    Spans(String, Arc<KeyFilter>),
}

impl Test {
    fn only_column(&self) -> Option<&str> {
        match self {
            Self::Predicate(it) => Some(it.required_columns().single_column()?.name()),
            Self::Keys(name, _) | Self::Spans(name, _) => Some(name),
        }
    }

    fn verdicts(&self, statistics: &impl PruningStatistics) -> Option<Vec<bool>> {
        let (column, keys) = match self {
            Self::Predicate(predicate) => return predicate.prune(statistics).ok(),
            Self::Spans(name, filter) => {
                let (column, wanted) = (Column::new_unqualified(name), filter.spans()?);
                let (least, most) =
                    (statistics.min_values(&column)?, statistics.max_values(&column)?);
                let spans = (0..least.len()).map(|at| zones::of_bounds(&least, &most, at));
                return Some(spans.map(|it| it.is_none_or(|it| it.meets_any(wanted))).collect());
            }
            Self::Keys(name, filter) => (Column::new_unqualified(name), filter.few_keys()?),
        };
        let least = cast(&statistics.min_values(&column)?, &DataType::Int64).ok()?;
        let most = cast(&statistics.max_values(&column)?, &DataType::Int64).ok()?;
        let bounds = least.as_primitive::<Int64Type>().iter().zip(most.as_primitive::<Int64Type>());
        let inside = bounds.map(|(least, most)| keys.between(least?, most?));
        Some(inside.map(|keys| keys.is_none_or(|keys| !keys.is_empty())).collect())
    }
}

pub(super) struct Pruner {
    fields: SchemaRef,
    tests: Vec<Test>,
    lookups: Vec<Lookup>,
    picked: PickedRows,
    sample: Option<TableSample>,
}

impl Pruner {
    /// A row matters only if it meets all of the `conditions`.
    pub fn new(fields: &SchemaRef, conditions: Vec<Arc<dyn PhysicalExpr>>) -> Self {
        let lookups = conditions.iter().flat_map(Lookup::all_in).collect();
        let predicates = conditions.into_iter().filter_map(|filter| {
            let filter = with_stock_casts(filter).ok()?;
            let tests = split_conjunction(&filter).into_iter().cloned();
            let filter = conjunction(tests.filter(|test| !casts_out_of_order(test, fields)));
            PruningPredicateBuilder::new().with_file_schema(fields.clone()).build(filter)
        });
        Self {
            fields: fields.clone(),
            tests: predicates.map(Test::Predicate).collect(),
            lookups,
            picked: PickedRows::default(),
            sample: None,
        }
    }

    /// It also leaves out what can have none of the keys of these filters, where those are few.
    pub fn with_keys(mut self, runtime_filters: &[(usize, Arc<KeyFilter>)]) -> Self {
        for (field, filter) in runtime_filters {
            let column = self.fields.field(*field).name().clone();
            self.tests.extend(filter.spans().map(|_| Test::Spans(column.clone(), filter.clone())));
            match filter.few_keys() {
                Some(FewKeys::Integers(_)) => self.tests.push(Test::Keys(column, filter.clone())),
                Some(FewKeys::Texts(all)) => {
                    self.lookups.push(Lookup { column, values: all.clone() })
                }
                None => {}
            }
        }
        self
    }

    pub fn picking(self, picked: PickedRows) -> Self {
        Self { picked, ..self }
    }

    /// It also leaves out the rows that `sample` does not take.
    pub fn sampling(self, sample: Option<TableSample>) -> Self {
        Self { sample, ..self }
    }

    /// The parts of `piece` that must be read, in order.
    pub fn wanted(&self, file: &OpenFile, piece: &FileRows) -> Result<Vec<Wanted>> {
        let groups = file.footer.metadata().row_groups();
        let (rows, deleted) = (true_positions(file, piece.rows.clone()), deleted(file)?);
        let mut wanted = Vec::new();
        let (mut start, mut starts) = (0u64, Vec::with_capacity(groups.len()));
        for (row_group, group) in groups.iter().enumerate() {
            let count = u64::try_from(group.num_rows()).unwrap_or(0);
            let within = |row: u64| row.saturating_sub(start).min(count) as usize;
            let range = within(rows.start)..within(rows.end);
            if !range.is_empty() {
                let rows = RowSelection::from_consecutive_ranges(
                    without(&deleted, start, range).into_iter(),
                    count as usize,
                );
                let position = piece.file_position + start;
                let picked = self.picked.selection(position, count);
                let rows = picked.map(|it| it.intersection(&rows)).unwrap_or(rows);
                wanted.push(Wanted { row_group, position, rows });
            }
            starts.push(start);
            start = start.saturating_add(count);
        }
        if start < rows.end {
            return Err(file.handle.undecodable("It has fewer rows than when it was listed."));
        }

        for test in &self.tests {
            let groups = wanted.iter().map(|wanted| &groups[wanted.row_group]).collect();
            if let Some(verdicts) = test.verdicts(&RowGroups { pruner: self, file, groups }) {
                let mut verdicts = verdicts.into_iter();
                wanted.retain(|_| verdicts.next().unwrap_or(true));
            }
        }
        for test in &self.tests {
            for wanted in &mut wanted {
                if let Some(pages) = self.pages(test, file, wanted.row_group) {
                    wanted.rows = wanted.rows.intersection(&pages);
                }
            }
        }
        if let Some(sample) = &self.sample {
            let sampler = Sampler::of_rows(sample, file.handle.file());
            for wanted in &mut wanted {
                wanted.rows = sampler.thin(&wanted.rows, starts[wanted.row_group]);
            }
        }
        wanted.retain(|wanted| wanted.rows.selects_any());
        Ok(wanted)
    }

    /// Those of `wanted` that their Bloom filters do not rule out.
    pub async fn look_up(&self, file: &OpenFile, mut wanted: Vec<Wanted>) -> Result<Vec<Wanted>> {
        for lookup in &self.lookups {
            let column = self.statistics(file, &lookup.column);
            let Some(leaf) = column.and_then(|it| it.parquet_column_index()) else { continue };
            for group in std::mem::take(&mut wanted) {
                let chunk = file.footer.metadata().row_group(group.row_group).column(leaf);
                if lookup.may_match(&file.handle, chunk).await? {
                    wanted.push(group);
                }
            }
        }
        Ok(wanted)
    }

    /// The rows of the pages that may pass. Pages of two columns do not line up, so only a
    /// predicate on one column can tell.
    fn pages(&self, test: &Test, file: &OpenFile, row_group: usize) -> Option<RowSelection> {
        let metadata = file.footer.metadata();
        let (bounds, offsets) = (metadata.column_index()?, metadata.offset_index()?);
        let column = self.statistics(file, test.only_column()?)?;
        let leaf = column.parquet_column_index()?;
        bounds.get(row_group)?.get(leaf)?;
        let pages = offsets.get(row_group)?.get(leaf)?.page_locations();
        if pages.len() < 2 {
            return None;
        }

        let group = [row_group];
        let least = column.data_page_mins(bounds, offsets, &group).ok()?;
        let most = column.data_page_maxes(bounds, offsets, &group).ok()?;
        if !are_in_order(&least, &most) {
            return None;
        }
        let statistics = Pages {
            least,
            most: has_true_maximum(&column).then_some(most),
            nulls: column.data_page_null_counts(bounds, offsets, &group).ok()?,
            rows: column.data_page_row_counts(offsets, metadata.row_groups(), &group).ok()??,
        };
        let total = metadata.row_group(row_group).num_rows() as usize;
        let starts: Vec<_> =
            pages.iter().map(|page| page.first_row_index as usize).chain([total]).collect();
        let verdicts = test.verdicts(&statistics)?;
        (verdicts.len() == pages.len() && starts[0] == 0 && starts.is_sorted()).then(|| {
            let kept = starts.windows(2).zip(verdicts).filter(|(_, keep)| *keep);
            RowSelection::from_consecutive_ranges(kept.map(|(page, _)| page[0]..page[1]), total)
        })
    }

    /// A field's statistics, unless its values are cast on the way, which may reorder them.
    fn statistics<'a>(&self, file: &'a OpenFile, name: &str) -> Option<StatisticsConverter<'a>> {
        let (position, field) = self.fields.fields().find(name)?;
        let schema = file.footer.schema();
        let stored = schema.field(file.binding.roots[position]?);
        if stored.data_type() != field.data_type()
            || file.binding.rules[position].changes_values()
            || pivotwell_runtime::zones::is_period(stored)
        {
            return None;
        }
        let converter =
            StatisticsConverter::try_new(stored.name(), schema, file.footer.parquet_schema());
        Some(converter.ok()?.with_missing_null_counts_as_zero(false))
    }
}

/// Scales positions that were cut from a nominal count of rows. Neighbours stay neighbours.
fn true_positions(file: &OpenFile, rows: Range<u64>) -> Range<u64> {
    let Some(nominal) = file.handle.file().nominal_rows else { return rows };
    let groups = file.footer.metadata().row_groups().iter();
    let total: u128 = groups.map(|group| group.num_rows().max(0) as u128).sum();
    let scaled = |row: u64| (u128::from(row) * total / u128::from(nominal.0.max(1))) as u64;
    scaled(rows.start)..scaled(rows.end)
}

fn deleted(file: &OpenFile) -> Result<RoaringTreemap> {
    match &file.handle.file().deleted {
        none if none.is_empty() => Ok(RoaringTreemap::new()),
        bitmap => Ok(RoaringTreemap::deserialize_from(bitmap.as_ref())?),
    }
}

/// What is left of these `rows` of the row group that begins at `first`.
fn without(deleted: &RoaringTreemap, first: u64, mut rows: Range<usize>) -> Vec<Range<usize>> {
    let (mut positions, mut left) = (deleted.iter(), Vec::new());
    positions.advance_to(first + rows.start as u64);
    for row in positions.map(|at| (at - first) as usize).take_while(|row| *row < rows.end) {
        left.push(rows.start..row);
        rows.start = row + 1;
    }
    left.push(rows);
    left
}

/// Some writers let a NaN into the bounds of a page, and then compare nothing with them rightly.
fn are_in_order(least: &ArrayRef, most: &ArrayRef) -> bool {
    let has_nan = |it: ArrayRef| it.as_primitive::<Float64Type>().iter().flatten().any(f64::is_nan);
    let is_nan = least.data_type().is_floating()
        && [least, most].iter().any(|it| cast(it, &DataType::Float64).is_ok_and(has_nan));
    !is_nan && cmp::gt(least, most).is_ok_and(|inverted| inverted.true_count() == 0)
}

/// Parquet's bounds leave out NaN, which SQL orders above every number.
fn has_true_maximum(column: &StatisticsConverter) -> bool {
    !column.arrow_field().data_type().is_floating()
}

struct RowGroups<'a> {
    pruner: &'a Pruner,
    file: &'a OpenFile,
    groups: Vec<&'a RowGroupMetaData>,
}

impl RowGroups<'_> {
    /// A column's value in each group, if it is not read from the file and is not NULL.
    fn constant(&self, column: &Column) -> Option<ArrayRef> {
        let (position, _) = self.pruner.fields.fields().find(&column.name)?;
        let value = Some(&self.file.binding.constants[position]).filter(|it| !it.is_null())?;
        value.to_array_of_size(self.groups.len()).ok()
    }
}

impl PruningStatistics for RowGroups<'_> {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        if let constant @ Some(_) = self.constant(column) {
            return constant;
        }
        let column = self.pruner.statistics(self.file, &column.name)?;
        column.row_group_mins(self.groups.iter().copied()).ok()
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        if let constant @ Some(_) = self.constant(column) {
            return constant;
        }
        let column = self.pruner.statistics(self.file, &column.name).filter(has_true_maximum)?;
        column.row_group_maxes(self.groups.iter().copied()).ok()
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        let column = self.pruner.statistics(self.file, &column.name)?;
        Some(Arc::new(column.row_group_null_counts(self.groups.iter().copied()).ok()?))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        let counts = self.groups.iter().map(|group| group.num_rows() as u64);
        Some(Arc::new(UInt64Array::from_iter_values(counts)))
    }

    fn num_containers(&self) -> usize {
        self.groups.len()
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}

/// The pages of one column in one row group.
struct Pages {
    least: ArrayRef,
    most: Option<ArrayRef>,
    nulls: UInt64Array,
    rows: UInt64Array,
}

impl PruningStatistics for Pages {
    fn min_values(&self, _: &Column) -> Option<ArrayRef> {
        Some(self.least.clone())
    }

    fn max_values(&self, _: &Column) -> Option<ArrayRef> {
        self.most.clone()
    }

    fn null_counts(&self, _: &Column) -> Option<ArrayRef> {
        Some(Arc::new(self.nulls.clone()))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        Some(Arc::new(self.rows.clone()))
    }

    fn num_containers(&self) -> usize {
        self.rows.len()
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
