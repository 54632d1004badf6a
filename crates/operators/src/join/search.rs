//! Searches a key's rows for those that can pass the residual, instead of testing every pair.
//!
//! The caller describes the residual as a [`Searchable`]: a list of [`Branch`]es, at least one of
//! which holds for every pair that matches. Each branch gets its own sorted list of the table's
//! rows. A pair that two branches find is offered by the first only.
//!
//! ```text
//!   s.kg >= r.lo AND (r.hi IS NULL OR s.kg < r.hi)
//!
//!   branch 1   rows with r.hi IS NULL, by r.lo    binary search
//!   branch 2   all rows, by r.lo                  binary search, then skip blocks by their greatest r.hi
//! ```
//!
//! Only the listing of candidates differs from a hash join. Verdicts, marks and spilling are shared.

mod cells;
mod codes;
mod maxima;
mod sorted;
mod walk;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr};
use parking_lot::Mutex;
use pivotwell_protocol::{Algorithm, Bytes, ExprId, Failure, Join, JoinId};
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::pace::Pace;
use tokio::sync::OnceCell;

pub(super) use self::cells::Cells;
pub(super) use self::codes::{evaluate_all, sort_codes};
use self::sorted::SortedRows;
pub(super) use self::sorted::sort_paced;
pub(super) use self::walk::{Unmatched, Walk};
use super::batches::memory_of;
use super::build_rows::BuildRows;
use super::candidates::Pairs;
use super::table::{Grant, OVERHEAD_PER_ROW};
use super::{Granter, JoinTable, first};

/// So many pairs for each probe row are tested in about the time that a search takes.
const FEW_PAIRS_PER_PROBE: u64 = 6;
/// Sorting a row costs about as much as testing this many pairs.
const PAIRS_PER_SORTED_ROW: u64 = 8;
/// Fewer pairs than this take a few milliseconds, which is not worth a change of algorithm.
const FEW_PAIRS: u64 = 1 << 19;

/// A join's residual, in the form that can be searched. Expressions are bound to their own side.
#[derive(Default)]
pub struct Searchable {
    pub branches: Vec<Branch>,
    /// Set if a probe row matches only the build row that comes first in this order.
    pub first_by: Option<Vec<PhysicalSortExpr>>,
}

/// Tests that hold together. None of the expressions may raise an error for a value.
#[derive(Default)]
pub struct Branch {
    pub probe_filters: Vec<PhysicalExprRef>,
    pub build_filters: Vec<PhysicalExprRef>,
    pub keys: Vec<BranchKey>,
    pub bounds: Vec<Bound>,
    /// Every pair that passes them passes the residual, which then need not be tested.
    pub is_exact: bool,
}

/// An equality between two values of the same type.
pub struct BranchKey {
    pub probe: PhysicalExprRef,
    pub build: PhysicalExprRef,
    pub null_safe: bool,
}

/// An inequality between the two sides.
pub enum Bound {
    /// `build >= probe`, between two values of the same type.
    Compare {
        probe: PhysicalExprRef,
        build: PhysicalExprRef,
        /// `<=` instead.
        is_reversed: bool,
        is_strict: bool,
        /// A NULL on either side passes, as in `greatest` and `least`. Such a bound is never strict.
        null_passes: bool,
    },
    /// The sum of all terms, each times its factor, is at least zero. Dates count in days and times in
    /// microseconds. The sum is taken in doubles, and a pair that is within rounding of zero passes.
    Sum { probe: Vec<(f64, PhysicalExprRef)>, build: Vec<(f64, PhysicalExprRef)>, rounding: f64 },
}

/// Decides when one join begins to search a table, and has the table's [`Index`] built.
pub struct Searcher {
    pub condition: Searchable,
    name: (JoinId, Vec<ExprId>),
    algorithm: Algorithm,
    yields_pairs: bool,
    /// Pays for the index of a broadcast table. A task that builds its own table pays by itself.
    granter: Option<Granter>,
}

/// The rows of one table, arranged for one [`Searchable`]. It never changes, so tasks can share it.
pub struct Index {
    /// One for each branch, unless no row passes it.
    branches: Vec<Option<SortedRows>>,
    /// With [`Searchable::first_by`]: each row's place among those of its key.
    pub ranks: Option<Vec<u32>>,
}

/// A table's indexes, by the join and the residual that they serve.
#[derive(Default)]
pub struct Indexes(Mutex<Vec<Arc<Entry>>>);

struct Entry {
    name: (JoinId, Vec<ExprId>),
    /// The pairs beyond [`FEW_PAIRS_PER_PROBE`] that all tasks have met in the table.
    excess_pairs: AtomicU64,
    index: OnceCell<(Arc<Index>, Option<Grant>)>,
}

impl Searcher {
    /// `None` if the join is to test every pair.
    pub fn new(join: &Join, condition: Searchable, granter: Option<Granter>) -> Option<Arc<Self>> {
        let algorithm = condition.first_by.as_ref().map_or(join.algorithm, |_| Algorithm::Search);
        let (name, yields_pairs) = ((join.id, join.residual.clone()), join.kind.yields_pairs());
        (algorithm != Algorithm::Hash)
            .then(|| Arc::new(Self { condition, name, algorithm, yields_pairs, granter }))
    }

    /// The most that an index of these rows holds, at the height of building.
    pub(super) fn memory_needed(&self, rows: &impl Sizes) -> usize {
        // A sort key with its row, the row's group, and its rank.
        const OF_BUILDING: usize = 16 + 4 + 4;
        // A row, its position, its group's start, and its share of the maxima.
        const OF_BRANCH: usize = 4 + 4 + 4 + 2;
        const OF_BOUND: usize = 8 + 8 + 1;
        let count = rows.num_rows();
        let of_branch = |branch: &Branch| {
            let bounds =
                branch.bounds.iter().map(|it| count * OF_BOUND + it.dictionary_bytes(rows));
            let keys = branch.keys.iter().map(|it| codes::bytes_of_values(&it.build, rows));
            let table = if branch.keys.is_empty() { 0 } else { OVERHEAD_PER_ROW + 4 };
            count * (OF_BRANCH + table) + bounds.chain(keys).sum::<usize>()
        };
        let order = self.condition.first_by.iter().flatten();
        let order = order.map(|key| codes::bytes_of_values(&key.expr, rows));
        let widened =
            self.columns_read(rows.schema_ref()).into_iter().map(|at| rows.widened_bytes(at));
        widened.sum::<usize>()
            + count * OF_BUILDING
            + self.condition.branches.iter().map(of_branch).chain(order).sum::<usize>()
    }

    /// Whether any probe rows could make [`Self::index`] build one.
    pub(super) fn may_index(&self, table: &JoinTable) -> bool {
        let is_large = |group| table.members(&group).len() as u64 > FEW_PAIRS_PER_PROBE;
        table.groups().is_some()
            && (self.algorithm == Algorithm::Search || (0..table.len() as u32).any(is_large))
    }

    /// The index by which to search for `hits`, whose keys make so many `pairs`. `None` while it is
    /// cheaper to test them all.
    pub(super) async fn index(
        &self,
        table: &JoinTable,
        hits: &Pairs,
        pairs: u64,
    ) -> Result<Option<Arc<Index>>> {
        let entry = table.searches.entry(&self.name);
        if self.algorithm != Algorithm::Search {
            let excess = pairs.saturating_sub(FEW_PAIRS_PER_PROBE * hits.len() as u64);
            let excess = entry.excess_pairs.fetch_add(excess, Relaxed) + excess;
            if excess < FEW_PAIRS + PAIRS_PER_SORTED_ROW * table.len() as u64 {
                return Ok(None);
            }
        }
        Ok(Some(entry.index.get_or_try_init(|| self.build_paid(table)).await?.0.clone()))
    }

    /// The build columns that an index is made of. A first match has its ties broken by all of them.
    fn columns_read(&self, build: &Schema) -> BTreeSet<usize> {
        if self.condition.first_by.is_some() {
            return (0..build.fields().len()).collect();
        }
        let mut exprs = Vec::new();
        for branch in &self.condition.branches {
            exprs.extend(branch.keys.iter().map(|key| &key.build).chain(&branch.build_filters));
            branch.bounds.iter().for_each(|bound| match bound {
                Bound::Compare { build, .. } => exprs.push(build),
                Bound::Sum { build, .. } => exprs.extend(build.iter().map(|term| &term.1)),
            });
        }
        exprs.into_iter().flat_map(collect_columns).map(|column| column.index()).collect()
    }

    /// Those columns in their own types, and blanks in the places of the others.
    fn rows_read(&self, rows: &BuildRows) -> Result<RecordBatch> {
        let (read, mut fields, mut columns) = (self.columns_read(&rows.schema), vec![], vec![]);
        for (at, field) in rows.schema.fields().iter().enumerate() {
            let blank = || new_null_array(&DataType::Null, rows.len());
            let column = if read.contains(&at) { rows.column(at)? } else { blank() };
            fields.push(Field::new(field.name(), column.data_type().clone(), true));
            columns.push(column);
        }
        Ok(batch_of(Arc::new(Schema::new(fields)), columns, rows.len())?)
    }

    async fn build_paid(&self, table: &JoinTable) -> Result<(Arc<Index>, Option<Grant>)> {
        let Some(granter) = &self.granter else { return Ok((self.build(table).await?, None)) };
        let reserve = |bytes: usize| {
            let (join, needed) = (self.name.0, Bytes(bytes as u64));
            granter(needed).map_err(|available| raise(Failure::Refused { join, needed, available }))
        };
        let needed = self.memory_needed(&*table.rows);
        let for_building = reserve(needed)?;
        let index = self.build(table).await?;
        let grant = match reserve(index.memory()) {
            Err(_) if index.memory() <= needed => for_building,
            exact => exact?,
        };
        Ok((index, Some(grant)))
    }

    async fn build(&self, table: &JoinTable) -> Result<Arc<Index>> {
        let (Searchable { branches: all, first_by }, pace) = (&self.condition, &mut Pace::new());
        let rows = &self.rows_read(&table.rows)?;
        let ranks = match first_by {
            Some(order) => Some(first::ranks(order, table, rows, pace).await?),
            None => None,
        };
        let mut branches: Vec<Option<SortedRows>> = Vec::new();
        for branch in all.iter().rev() {
            // A later branch asks this one which pairs it has offered already.
            let is_asked = self.yields_pairs && branches.iter().any(Option::is_some);
            branches.push(
                SortedRows::new(branch, table, rows, ranks.as_deref(), is_asked, pace).await?,
            );
        }
        branches.reverse();
        Ok(Arc::new(Index { branches, ranks }))
    }
}

/// The sizes of build rows, before or after they are put into a table.
pub(super) trait Sizes {
    fn num_rows(&self) -> usize;
    fn schema_ref(&self) -> &Schema;
    fn widened_bytes(&self, column: usize) -> usize;
}

impl Sizes for RecordBatch {
    fn num_rows(&self) -> usize {
        self.num_rows()
    }

    fn schema_ref(&self) -> &Schema {
        self.schema_ref()
    }

    fn widened_bytes(&self, column: usize) -> usize {
        memory_of(self.column(column))
    }
}

impl Sizes for BuildRows {
    fn num_rows(&self) -> usize {
        self.len()
    }

    fn schema_ref(&self) -> &Schema {
        &self.schema
    }

    fn widened_bytes(&self, column: usize) -> usize {
        let width = self.schema.field(column).data_type().primitive_width();
        width.map_or_else(|| self.column_memory(column), |width| width * self.len())
    }
}

impl Index {
    /// Whether every candidate passes the residual.
    pub fn is_exact(&self) -> bool {
        self.branches.iter().flatten().all(|branch| branch.is_exact)
    }

    pub fn memory(&self) -> usize {
        let ranks = self.ranks.as_deref().map_or(0, size_of_val);
        ranks + self.branches.iter().flatten().map(SortedRows::memory).sum::<usize>()
    }
}

impl Indexes {
    fn entry(&self, name: &(JoinId, Vec<ExprId>)) -> Arc<Entry> {
        let mut entries = self.0.lock();
        entries.iter().find(|entry| entry.name == *name).cloned().unwrap_or_else(|| {
            let (excess_pairs, index) = Default::default();
            let entry = Arc::new(Entry { name: name.clone(), excess_pairs, index });
            entries.push(entry.clone());
            entry
        })
    }
}
