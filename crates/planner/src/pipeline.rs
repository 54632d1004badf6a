//! A pipeline being put together, from its source upwards.
//!
//! It knows how its rows are distributed, so that a step whose rows already meet needs no exchange,
//! and what that step then demands of the way that the source is cut.

use std::time::Duration;

use pivotwell_protocol::{
    self as protocol, ColumnId, ExprId, Fragment, JoinKind, Layout, Operator, Side, Sink, Step,
    Value,
};

use crate::estimates::Estimates;
use crate::in_place::BuildTable;
use crate::plan::{Columns, Origin, Source};
use crate::slicing::Portion;
use crate::{cost, legality, own_keys};

/// A source of up to this many rows may as well be one task, unless they have more than so many bytes.
const FEW_ROWS: f64 = 16_384.0;
const FEW_BYTES: protocol::Bytes = protocol::Bytes::mib(8);

/// How a source may be cut into slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Anywhere,
    /// Into ranges of whole buckets.
    Buckets,
    /// Anywhere within each of some single buckets.
    HotBuckets,
    /// Into ranges of the sort key.
    Keys,
    /// Into ranges of the rows of a series, which keep their order.
    Rows,
    /// Not at all.
    Whole,
}

#[derive(Clone, Debug)]
pub struct Pipeline {
    pub source: Source,
    /// The branch taken at each union, from the source up.
    pub path: Vec<usize>,
    pub steps: Vec<Step>,
    /// One for each of the steps that join in place.
    pub build_tables: Vec<BuildTable>,
    pub cut: Cut,
    /// The rows of the source before any filter. They come from footers or commits, not estimates.
    pub input_rows: f64,
    pub source_rows: f64,
    /// Estimated rows out of each join for each row in.
    pub fanouts: Vec<f64>,
    /// Estimated nanoseconds for each input row.
    pub work: f64,
    /// Estimated rows out for each input row.
    pub flow: f64,
    pub columns: Columns,
    pub repeatable: bool,
    /// Two attempts could write different marks.
    pub marks_vary: bool,
    /// Two attempts could bring different numbers of rows to a limit.
    pub count_varies: bool,
    /// Its source could come out differently if it were made again.
    pub reads_unrepeatable: bool,
    /// What flows now are partial groups.
    pub is_partial: bool,
    source_columns: Vec<ColumnId>,
    /// The source's layout, in terms of the columns that flow now.
    layout: Option<Layout>,
    skewed: bool,
    few: bool,
}

impl Pipeline {
    pub fn new(source: &Source, needed: &Columns, estimates: &Estimates) -> Self {
        let (all, input_rows, source_rows, layout, skewed) = match &source.origin {
            Origin::Table(scan) => {
                let input = scan.rows.len() as f64;
                let known = &estimates.scans[scan.id.0];
                let passing = input * known.selectivity * known.runtime_selectivity;
                (scan.fields.iter().map(|field| field.1).collect(), input, passing, None, false)
            }
            Origin::Sealed { parts, columns } => {
                let rows = estimates.parts_size(parts).rows.0 as f64;
                let stands_out =
                    |size: &protocol::Size| size.rows.0 as f64 > (rows / 32.0).max(FEW_ROWS);
                let skewed = estimates.hot_buckets(parts).values().any(stands_out);
                (columns.clone(), rows, rows, estimates.parts_layout(parts).cloned(), skewed)
            }
        };
        let source_columns: Vec<_> =
            all.into_iter().filter(|column| needed.contains(column)).collect();
        Self {
            source: source.clone(),
            path: Vec::new(),
            steps: Vec::new(),
            build_tables: Vec::new(),
            cut: Cut::Anywhere,
            input_rows,
            source_rows,
            fanouts: Vec::new(),
            work: cost::scan(1.0, estimates.width(&source_columns)),
            flow: source_rows / input_rows.max(1.0),
            columns: source_columns.iter().copied().collect(),
            repeatable: !matches!(&source.origin, Origin::Table(scan)
                if scan.filters.iter().any(|&expr| estimates.expr(expr).volatile)),
            marks_vary: false,
            count_varies: false,
            reads_unrepeatable: matches!(&source.origin, Origin::Sealed { parts, .. }
                if parts.iter().any(|part| !estimates.exchange(part.exchange).repeatable)),
            is_partial: matches!(&source.origin, Origin::Sealed { parts, .. }
                if parts.iter().any(|part| estimates.exchange(part.exchange).is_partial)),
            source_columns,
            layout,
            skewed,
            few: input_rows <= FEW_ROWS
                && match &source.origin {
                    Origin::Table(scan) => scan.rows.fit_one_order(),
                    Origin::Sealed { parts, .. } => estimates.parts_size(parts).bytes <= FEW_BYTES,
                },
        }
    }

    /// The part of [`Self::work`] that is spent on every input row, whether or not it passes.
    pub fn reading(&self, estimates: &Estimates) -> f64 {
        cost::scan(1.0, estimates.width(&self.source_columns))
    }

    /// The estimated time of one of the `portions` that its source is cut into.
    pub fn usual_time(&self, portions: &[Portion], estimates: &Estimates) -> Duration {
        let rows: f64 = portions.iter().map(|it| it.rows).sum();
        let read = match self.source.origin {
            Origin::Table(_) => portions.iter().map(|it| it.read.len() as f64).sum(),
            Origin::Sealed { .. } => rows,
        };
        let work = rows * self.work - (rows - read) * self.reading(estimates);
        Duration::from_nanos((work / portions.len() as f64).min(cost::LARGEST_TASK) as u64)
    }

    /// All rows of the table that it scans some of, or else its input rows. At least 1.
    pub fn table_rows(&self) -> f64 {
        match &self.source.origin {
            Origin::Table(scan) => scan.rows.files().summary().rows.0.max(1) as f64,
            Origin::Sealed { .. } => self.input_rows.max(1.0),
        }
    }

    /// Whether it only reads sealed blocks.
    pub fn is_bare(&self) -> bool {
        self.steps.is_empty() && matches!(self.source.origin, Origin::Sealed { .. })
    }

    /// Whether its slices, one after another, yield all rows in the order of a series, a sort or a window.
    pub fn is_ordered(&self) -> bool {
        self.cut == Cut::Rows
            || self.cut == Cut::Keys && self.path.is_empty() && self.fanouts.is_empty()
    }

    /// Whether one bucket has much of its source.
    pub fn is_skewed(&self) -> bool {
        self.skewed
    }

    /// Or diverted rows, which are a second output of each task in the same way.
    pub fn writes_marks(&self) -> bool {
        self.steps.iter().any(|step| match step {
            Step::Join(join) => join.marks.is_some(),
            Step::Apply(operator) => matches!(operator, Operator::Divert(_)),
        })
    }

    /// Arranges for the rows that `needs` wants together to be in one task, if no exchange is needed.
    pub fn try_gather(&mut self, needs: &Layout) -> bool {
        let cut = match (needs, &self.layout) {
            _ if !self.path.is_empty() => return false,
            _ if self.cut == Cut::Whole => Cut::Whole,
            (Layout::Hashed(keys), _) if keys.is_empty() && self.is_bare() => Cut::Whole,
            (Layout::Hashed(keys), Some(Layout::Hashed(by)))
                if !by.is_empty()
                    && by.iter().all(|column| keys.contains(column))
                    && (self.is_bare() || !self.skewed) =>
            {
                Cut::Buckets
            }
            (Layout::Sorted(_), Some(layout)) if layout == needs && self.is_bare() => Cut::Keys,
            _ if self.few => Cut::Whole,
            _ => return false,
        };
        self.cut = cut;
        true
    }

    /// Has the slices keep the order of a series, if the pipeline takes its rows one by one.
    pub fn keep_order(&mut self, estimates: &Estimates) {
        use Operator::{Filter, Limit, Project, Unnest};
        let goes_by_row = |step: &Step| {
            matches!(step, Step::Apply(Filter(_) | Project(_) | Limit { .. } | Unnest { .. }))
        };
        if let Origin::Table(scan) = &self.source.origin
            && estimates.tables[scan.table.index()].sorted_by.is_some()
            && self.cut == Cut::Anywhere
            && self.path.is_empty()
            && self.steps.iter().all(goes_by_row)
        {
            self.cut = Cut::Rows;
        }
    }

    /// Gives each slice of a series the items after those of the one before, unless a join needs them by bucket.
    pub fn take_items_in_turn(&mut self) {
        let is_broadcast = |step: &Step| match step {
            Step::Join(join) => join.build.broadcast.is_some(),
            Step::Apply(_) => true,
        };
        if self.cut == Cut::Anywhere && self.steps.iter().all(is_broadcast) {
            self.cut = Cut::Rows;
        }
    }

    /// Arranges to meet a build side bucket by bucket, if the rows are already hashed by `keys`.
    pub fn try_align(&mut self, keys: &[ColumnId]) -> bool {
        let hashed = matches!(&self.layout, Some(Layout::Hashed(by)) if by == keys);
        let aligned = self.path.is_empty()
            && if self.is_bare() {
                hashed
                    || matches!(&self.source.origin, Origin::Sealed { parts, .. } if parts.is_empty())
            } else {
                hashed && !self.skewed
            };
        if aligned && self.cut != Cut::Whole {
            self.cut = Cut::Buckets;
        }
        aligned
    }

    pub fn apply(&mut self, operator: &Operator, needed: &Columns, estimates: &Estimates) {
        let volatile = |expr: ExprId| estimates.expr(expr).volatile;
        // A join yields only the columns that are needed of it, so this would drop none.
        if matches!((operator, self.steps.last()), (Operator::Project(columns), Some(Step::Join(_)))
            if legality::only_selects(columns))
        {
            return;
        }
        let mut operator = operator.clone();
        self.work += self.flow
            * if matches!(
                operator,
                Operator::Filter(_)
                    | Operator::Project(_)
                    | Operator::Divert(_)
                    | Operator::HotKeyFilter(_)
            ) {
                2.0
            } else {
                25.0
            };
        match &mut operator {
            Operator::Filter(predicate) => {
                self.flow *= estimates.expr(*predicate).selectivity;
                self.repeatable &= !volatile(*predicate);
            }
            Operator::Project(columns) => {
                columns.retain(|column| needed.contains(&column.0));
                self.repeatable &= !columns
                    .iter()
                    .any(|column| matches!(column.1, Value::Expr(expr) if volatile(expr)));
                self.rename(|old| {
                    columns.iter().find(|new| new.1 == Value::Column(old)).map(|new| new.0)
                });
                self.columns = columns.iter().map(|column| column.0).collect();
            }
            Operator::PartialAggregate(aggregate) => {
                self.repeatable &= !aggregate.calls.iter().any(|call| volatile(call.call));
                self.rename(|old| aggregate.group().contains(&old).then_some(old));
                let states = aggregate.calls.iter().flat_map(|call| &call.states);
                self.columns = aggregate.group().iter().chain(states).copied().collect();
                self.flow /= 4.0;
                self.is_partial = true;
            }
            Operator::FinalAggregate(aggregate) => {
                self.repeatable &= !aggregate.calls.iter().any(|call| volatile(call.call));
                self.is_partial = false;
                let outputs = aggregate.calls.iter().flat_map(|call| call.results());
                self.columns = aggregate.group().iter().chain(outputs).copied().collect();
            }
            Operator::Window(window) => {
                self.repeatable &= !window.calls.iter().any(|call| volatile(call.1));
                self.columns.extend(window.calls.iter().map(|call| call.0));
                // Each range of a divided window needs a task of its own, however few its rows.
                self.few &= self.cut != Cut::Keys;
            }
            Operator::TopN(_) | Operator::Narrow(_) => {}
            Operator::Divert(diversion) => {
                let is_first = estimates.exchange(diversion.sink.exchange).outputs.is_empty();
                let field = own_keys::scanned_field(self, &self.steps, diversion.key, estimates);
                diversion.field = field.filter(|_| is_first);
                self.marks_vary |= !self.repeatable;
            }
            // The rows of hot keys are joined where they lie. The few others are gathered anew, or one
            // task would have to fetch the whole of a hot bucket to find them.
            Operator::HotKeyFilter(filter) => {
                self.flow *= filter.selectivity;
                self.skewed = false;
                self.layout.take_if(|_| !filter.keeps_hot);
            }
            Operator::Sort { keys, fetch } => {
                self.repeatable &= fetch.is_none() || self.has_one_order(keys, estimates)
            }
            Operator::Limit { .. }
                if matches!(self.steps.last(), Some(Step::Apply(Operator::Sort { keys, .. }))
                    if self.repeatable && self.has_one_order(keys, estimates)) => {}
            // One that is never reached chooses no rows, so they are the same each time.
            Operator::Limit { skip: 0, fetch: Some(fetch) }
                if self.has_fewer(*fetch, estimates) => {}
            // A task that a limit ends early leaves its marks incomplete, so its rows must be the
            // last that are needed. Those that might not come back if they were lost cannot be that.
            Operator::Limit { .. }
                if self.writes_marks() && !self.repeatable && !self.path.is_empty() =>
            {
                self.count_varies = true;
                return;
            }
            Operator::Limit { .. } => {
                self.marks_vary |= self.writes_marks();
                self.count_varies |= !self.repeatable;
                self.repeatable = false;
            }
            Operator::Unnest { lists, .. } => {
                self.columns.retain(|column| lists.iter().all(|list| list.list != *column));
                self.columns.extend(lists.iter().map(|list| list.element));
                self.few = false;
            }
        }
        self.steps.push(Step::Apply(operator));
    }

    /// Whether the rows have no ties in these keys, or none that can be told apart.
    fn has_one_order(&self, keys: &[protocol::SortKey], estimates: &Estimates) -> bool {
        let sorted_by: Columns = keys.iter().map(|key| key.column).collect();
        let ties_are_alike = (self.columns.iter())
            .all(|it| sorted_by.contains(it) && !estimates.columns[it.index()].has_unlike_ties);
        estimates.total_orders.get(&sorted_by).is_some_and(|&is_total| is_total || ties_are_alike)
    }

    /// Whether fewer than so many rows can flow, by counts that will not change.
    fn has_fewer(&self, rows: u64, estimates: &Estimates) -> bool {
        let adds_none = |step: &Step| {
            use Operator::{Filter, Limit, Project};
            matches!(step, Step::Apply(Filter(_) | Project(_) | Limit { .. }))
        };
        let is_short = || match &self.source.origin {
            Origin::Table(scan) => {
                scan.rows.files().summary().unmeasured_files == 0 && scan.rows.len() < rows
            }
            Origin::Sealed { parts, .. } => estimates.parts_bound(parts).rows.0 < rows,
        };
        let is_steady = self.repeatable && !self.reads_unrepeatable && !self.is_partial;
        is_steady && self.steps.iter().all(adds_none) && is_short()
    }

    pub fn join(&mut self, join: protocol::Join, fanout: f64, estimates: &Estimates) {
        self.follow_layout(&join);
        let tried = if join.keys.is_empty() { join.build.size.rows.0 as f64 } else { fanout };
        self.work +=
            self.flow * (5.0 + tried + cost::gather(fanout, estimates.width(&join.output)));
        self.flow *= fanout;
        self.few = false;
        self.repeatable &= !join.residual.iter().any(|&expr| estimates.expr(expr).volatile);
        self.marks_vary |= join.marks.is_some() && !self.repeatable;
        self.columns = join.output.iter().copied().collect();
        self.fanouts.push(fanout);
        self.steps.push(Step::Join(join));
    }

    fn follow_layout(&mut self, join: &protocol::Join) {
        if self.cut == Cut::HotBuckets || join.kind == JoinKind::Full {
            self.layout = None;
        } else if join.kind.preserves(Side::Build) {
            // Build rows come out with no probe row, from the buckets of their own keys.
            let keys = join.keys.iter().map(|key| key.build).collect();
            self.layout = join.marks.is_none().then_some(Layout::Hashed(keys));
        }
        // In an inner join, an equal key may stand in for one that is dropped.
        self.rename(|old| {
            let twins =
                join.keys.iter().filter(|key| key.probe == old && join.kind == JoinKind::Inner);
            let mut candidates = [old].into_iter().chain(twins.map(|key| key.build));
            candidates.find(|column| join.output.contains(column))
        });
    }

    fn rename(&mut self, new_name: impl Fn(ColumnId) -> Option<ColumnId>) {
        self.layout = match &self.layout {
            Some(Layout::Hashed(by)) => {
                by.iter().map(|&old| new_name(old)).collect::<Option<_>>().map(Layout::Hashed)
            }
            _ => None,
        };
    }

    pub fn fragment(&self, sink: Sink) -> Fragment {
        let (source, steps) = (self.source_of_fragment(), self.steps.clone());
        Fragment { source, steps, sink, multiways: Vec::new() }
    }

    pub fn source_of_fragment(&self) -> protocol::Source {
        let columns = self.source_columns.clone();
        match &self.source.origin {
            Origin::Table(scan) => protocol::Source::Scan(protocol::Scan {
                table: scan.table,
                fields: scan.fields.clone(),
                filters: scan.filters.clone(),
                runtime_filters: scan.runtime_filters.clone(),
                key_ranges: scan.spans.iter().map(|(pair, &span)| (pair.0, span)).collect(),
                output: columns,
            }),
            Origin::Sealed { .. } => protocol::Source::Exchange { columns },
        }
    }
}
