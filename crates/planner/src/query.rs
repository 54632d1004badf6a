//! A query as the planner receives it: relational algebra over ids, with the catalog's statistics.
//!
//! A [`ColumnId`] names one set of values, and is defined in one place, except that every branch
//! of a union defines the union's columns. So two sides of a join never share an id, and an
//! expression stays valid wherever its columns are in reach. Unused columns may be left in: the
//! planner drops them.

use pivotwell_protocol::{
    Aggregate, ColumnId, ExprId, Rows, SortKey, Span, TableId, UnnestList, Value, Window, ZoneKey,
};
pub use pivotwell_snapshot::{FilePiece, ListedFile, Positions, TableSnapshot};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub root: Relation,
    /// The result's columns, in order. A column may repeat.
    pub output: Vec<ColumnId>,
    /// Indexed by [`ColumnId`].
    pub columns: Vec<Column>,
    /// Indexed by [`ExprId`].
    pub exprs: Vec<Expr>,
    /// Indexed by [`TableId`].
    pub tables: Vec<Table>,
    /// Subplans that are computed once and read in several places. One may use those before it.
    pub shared: Vec<Relation>,
    pub audits: Vec<Audit>,
    /// Set if the result's rows go into files, so that no client waits for them.
    pub filing: Option<Filing>,
}

/// A search for the values that a scan of the query would refuse, which yields no rows. Nothing else starts
/// or ends before it has passed, so that whether the query fails does not depend on the rows that it skips.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub table: TableId,
    pub fields: Vec<(usize, ColumnId)>,
    pub filters: Vec<ExprId>,
    pub columns: Vec<AuditedColumn>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditedColumn {
    /// Its id in the query's own scan. Unless that is read, it is left out.
    pub read_as: ColumnId,
    /// A filter that reads the column, and passes no row.
    pub never: ExprId,
    /// Filters of which each refused value passes one, if there are such.
    pub suspects: Option<Vec<ExprId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Filing {
    AFileASlice,
    /// The same, of a stored table, whose files stay on the workers that write them.
    Stored,
    /// For a small scan, which is then one slice.
    OneFile,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Relation {
    Scan {
        table: TableId,
        /// The fields that the query or the filters use, by their position in the table.
        fields: Vec<(usize, ColumnId)>,
        filters: Vec<ExprId>,
        /// The estimated share of rows that pass all of the filters.
        selectivity: f64,
    },
    Filter {
        input: Box<Relation>,
        /// One conjunct. `a AND b` is two filters.
        predicate: ExprId,
    },
    /// Yields exactly these columns. One that is only passed on keeps its id.
    Project {
        input: Box<Relation>,
        columns: Vec<(ColumnId, Value)>,
    },
    Join {
        kind: JoinType,
        left: Box<Relation>,
        right: Box<Relation>,
        keys: Vec<Equality>,
        /// The other conjuncts of the condition.
        residual: Vec<ExprId>,
    },
    Aggregate {
        input: Box<Relation>,
        aggregate: Aggregate,
    },
    Window {
        input: Box<Relation>,
        window: Window,
        by_round: Option<RoundOrder>,
        totals: Option<Box<PartitionTotals>>,
    },
    Unnest {
        input: Box<Relation>,
        lists: Vec<UnnestList>,
        preserve_nulls: bool,
    },
    /// Matters only to a limit or the result above it, with nothing but projections in between.
    Sort {
        input: Box<Relation>,
        keys: Vec<SortKey>,
        /// No two rows agree in all the keys, so a limit takes the same ones each time.
        is_total: bool,
    },
    Limit {
        input: Box<Relation>,
        skip: u64,
        fetch: Option<u64>,
    },
    /// `UNION ALL`. Each input yields `columns`. With no inputs, it is the empty relation.
    Union {
        inputs: Vec<Relation>,
        columns: Vec<ColumnId>,
    },
    /// Reads `Query::shared[index]`. Each pair is an id of this reader's own and the column it reads.
    Shared {
        index: usize,
        columns: Vec<(ColumnId, ColumnId)>,
    },
    /// `WITH RECURSIVE`. Both `seed` and `step` yield `columns`, and `step` reads the rows of the
    /// round before through [`Relation::LastRound`].
    Recursive {
        seed: Box<Relation>,
        step: Box<Relation>,
        columns: Vec<ColumnId>,
        /// For `UNION` without `ALL`: the columns that tell whether a row is new. If these are not
        /// all, neither `seed` nor `step` yields two rows that agree in them.
        distinct: Option<Vec<ColumnId>>,
        /// A `bigint` for the number of each row's round. Only a projection directly above may read it.
        number: ColumnId,
    },
    /// Each pair is an id of this reader's own and the column of the recursive relation it reads.
    LastRound {
        columns: Vec<(ColumnId, ColumnId)>,
    },
}

/// Says that a window is ordered by the rounds of a recursion, and reads a fixed number of later rows or none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RoundOrder {
    /// Its first sort key.
    pub number: ColumnId,
    /// If it reads later rows: a predicate over its results that is true where none of them is missing.
    pub has_later_rows: Option<ExprId>,
}

/// Another way to compute a window whose calls need to know of the whole partition, such as
/// `sum(x) OVER ()` and `ntile`. Each row is joined to the totals of its partition first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionTotals {
    /// Its keys are ids of their own for the window's partition, in the same order.
    pub aggregate: Aggregate,
    /// The calls that are left for a window, which can be divided.
    pub rest: Option<Window>,
    /// The results that are computed from both.
    pub results: Vec<(ColumnId, Value)>,
}

/// All but `Inner` and `Full` preserve the left input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinType {
    Inner,
    Full,
    Left,
    Semi,
    Anti,
    Mark(ColumnId),
}

/// Two columns of the same type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equality {
    pub left: ColumnId,
    pub right: ColumnId,
    pub null_safe: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Column {
    /// For people to read.
    pub name: String,
    /// The average bytes of a value in memory.
    pub width: f64,
    /// Of a scanned column: the catalog's count of distinct values in the whole table.
    pub distinct: Option<f64>,
    /// The most distinct values that its type or its known range allows, whatever the row count.
    pub distinct_limit: Option<f64>,
    /// Of a scanned column: the catalog's share of NULLs.
    pub null_share: f64,
    /// Two of its values can tie in a sort and yet be told apart, as 0 and -0 can.
    pub has_unlike_ties: bool,
    /// Of a scanned column: what finds it in the zones of its table's files.
    pub zone: Option<ZoneKey>,
    /// Of the first column of a scan whose columns may be fetched late: two unused ids for its
    /// [`ROW_POSITION`](pivotwell_protocol::ROW_POSITION), one for the scan and one for the fetch.
    pub row_positions: Option<[ColumnId; 2]>,
    /// Of an unused `bigint` that may become the weight of a group below a join: a `count(*)`. Nothing
    /// is grouped below the joins of a query that has no such column.
    pub weight_call: Option<ExprId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expr {
    /// For people to read.
    pub text: String,
    /// The columns that it reads.
    pub columns: Vec<ColumnId>,
    /// Of a predicate: the estimated share of rows that pass.
    pub selectivity: f64,
    /// It can answer differently twice on the same rows, like `random()`, or a window function
    /// or an aggregate that depends on the order of ties.
    pub volatile: bool,
    /// It can raise an error for some row, so it must not be moved to see rows that it would not.
    pub fallible: bool,
    /// Of a join's residual: the rows that pass it can be searched for, as those in a range can.
    pub is_searchable: bool,
    /// Of a left join's residual: it is the order in which each left row keeps only its first match.
    pub keeps_first_match: bool,
    /// Of a join's only test of a pair, if that is an inequality and only the nearest row that meets it
    /// matters, as in `ASOF JOIN` and `EXISTS`.
    pub nearest: Option<Nearest>,
    /// Of a scan's filter: it is true only where this column has a value in this span.
    pub confines: Option<(ColumnId, Span)>,
    /// Of an aggregate's call, if it can take rows that have [weights](pivotwell_protocol::Weighting).
    pub call: Option<CallTraits>,
    /// Of a `sum` or an `avg`, unless a view hides rows: the columns of each term that it adds up.
    pub terms: Vec<Vec<ColumnId>>,
}

/// Two columns of the same type. A `candidate` can match only if it does not come after what is `asked`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Nearest {
    /// Of the preserved side.
    pub asked: ColumnId,
    pub candidate: ColumnId,
    pub descending: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CallTraits {
    /// A second copy of a row changes it, as it does a sum and not a minimum.
    pub counts_copies: bool,
    /// Its states can be made below a join, and be merged above it.
    pub has_portable_states: bool,
    /// It ignores a row in which all columns are NULL.
    pub skips_nulls: bool,
    /// Set if it is an exact sum of a product, so that either factor can be summed first.
    pub factors: Option<[Factor; 2]>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Factor {
    /// It is NULL where all of its columns are.
    pub value: ExprId,
    /// A call that sums only this factor, and has states of the same types.
    pub call: ExprId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    /// The catalog's row count, which may be wrong by any factor.
    pub catalog_rows: Rows,
    /// The files, pinned for the whole query.
    pub files: TableSnapshot,
    /// Of a series: the order of its rows, which a limit and the client get to see.
    pub sorted_by: Option<SortKey>,
}

impl Query {
    /// Whether its answer is known to be at most one row, which collects no others.
    pub fn is_summary(&self) -> bool {
        // Each with whether it must have at most one row.
        let shared = self.shared.iter().map(|it| (it, false));
        let mut relations = Vec::from_iter(shared.chain([(&self.root, true)]));
        while let Some((relation, is_single)) = relations.pop() {
            use Relation::*;
            match relation {
                Aggregate { aggregate, .. } if aggregate.calls.iter().any(|it| !it.is_bounded) => {
                    return false;
                }
                Aggregate { input, aggregate } => {
                    let has_groups = !aggregate.keys.is_empty() || aggregate.sets.is_some();
                    if is_single && has_groups {
                        return false;
                    }
                    relations.push((input, false))
                }
                Limit { input, fetch, .. } => {
                    relations.push((input, is_single && !matches!(fetch, Some(0 | 1))))
                }
                Filter { input, .. } | Project { input, .. } | Sort { input, .. } => {
                    relations.push((input, is_single))
                }
                Join { kind, left, right, .. } => {
                    let only_tests =
                        matches!(kind, JoinType::Semi | JoinType::Anti | JoinType::Mark(_));
                    relations.extend([(&**left, is_single), (right, is_single && !only_tests)])
                }
                Union { inputs, .. } if !is_single || inputs.len() <= 1 => {
                    relations.extend(inputs.iter().map(|it| (it, is_single)))
                }
                Scan { .. } | Shared { .. } if !is_single => {}
                // The one row that a query without `FROM` reads.
                Scan { table, .. }
                    if let files = self.tables[table.index()].files.files()
                        && (files.summary().files, files.summary().rows) == (1, Rows(1))
                        && files.iter().all(|only| only.stored_id().is_none()) => {}
                _ => return false,
            }
        }
        true
    }

    /// The tables of which no row can fail to count in its answer.
    pub fn tables_read_whole(&self) -> Vec<&Table> {
        let (mut relations, mut tables) = (vec![&self.root], Vec::new());
        while let Some(relation) = relations.pop() {
            use Relation::*;
            match relation {
                Scan { table, filters, .. } if filters.is_empty() => {
                    tables.push(&self.tables[table.index()])
                }
                Project { input, .. } | Aggregate { input, .. } => relations.push(input),
                Window { input, .. } | Sort { input, .. } => relations.push(input),
                Join { kind: JoinType::Left, left, .. } => relations.push(left),
                Union { inputs, .. } => relations.extend(inputs),
                _ => {}
            }
        }
        tables
    }

    /// Whether every run of it yields the same rows, in some order.
    pub fn is_repeatable(&self) -> bool {
        let mut relations = Vec::from_iter(self.shared.iter().chain([&self.root]));
        while let Some(relation) = relations.pop() {
            use Relation::*;
            match relation {
                Limit { input, .. } if matches!(**input, Sort { is_total: true, .. }) => {
                    relations.push(input)
                }
                Limit { .. } => return false,
                Scan { .. } | Shared { .. } | LastRound { .. } => {}
                Filter { input, .. } | Project { input, .. } | Aggregate { input, .. } => {
                    relations.push(input)
                }
                Window { input, .. } | Unnest { input, .. } | Sort { input, .. } => {
                    relations.push(input)
                }
                Join { left, right, .. } | Recursive { seed: left, step: right, .. } => {
                    relations.extend([&**left, &**right])
                }
                Union { inputs, .. } => relations.extend(inputs),
            }
        }
        !self.exprs.iter().any(|it| it.volatile)
    }
}
