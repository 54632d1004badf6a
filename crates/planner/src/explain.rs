//! `EXPLAIN` shows a plan. `EXPLAIN ANALYZE` also shows the pivots, and the stages that ran.

use std::collections::BTreeSet;
use std::fmt::Write;

use pivotwell_protocol::{
    self as protocol, Adaptation, Blocks, ColumnId, ExchangeId, ExprId, JoinKey, JoinKind, Layout,
    Operator, Side, Size, Step, Value,
};

use crate::plan::{Awaited, Origin, Plan, Source};
use crate::planner::Planner;
use crate::stage::Launched;

/// Lines of an indented tree.
#[derive(Default)]
struct Text(String);

const SEARCHED: &str = ", searched by range";

impl Text {
    fn line(&mut self, depth: usize, line: impl std::fmt::Display) {
        // Writing to a string cannot fail.
        let _ = writeln!(self.0, "{:width$}{line}", "", width = 2 * depth);
    }
}

impl Planner {
    /// The work that remains, with its estimates. Before the start, that is plan version 1.
    pub fn explain(&self) -> String {
        let mut text = Text::default();
        text.line(0, format_args!("Plan version {}", self.version.0));
        for (index, plan) in self.plans.iter().enumerate().rev() {
            if index + 1 < self.plans.len() {
                text.line(0, format_args!("Shared subplan {index}"));
            }
            self.explain_plan(&mut text, plan, 1);
        }
        text.0
    }

    /// The pivots, and then what ran, from the result down, with estimated against true rows.
    pub fn explain_run(&self) -> String {
        let mut text = Text::default();
        text.line(0, if self.adaptations.is_empty() { "Pivots: none" } else { "Pivots" });
        self.adaptations.iter().for_each(|pivot| text.line(1, describe_pivot(pivot)));
        text.line(0, format_args!("Last plan, version {}, as it ran", self.version.0));
        self.explain_exchange(&mut text, self.result, 1, &mut BTreeSet::new());
        text.0
    }

    fn explain_plan(&self, text: &mut Text, plan: &Plan, depth: usize) {
        let title = match plan {
            Plan::Source(Source { origin: Origin::Table(scan), .. }) => {
                self.describe_scan(scan.table, &scan.filters)
            }
            Plan::Source(_) if plan.is_empty() => "Empty".to_owned(),
            Plan::Source(_) => "Sealed output".to_owned(),
            Plan::Apply(apply) => match self.describe_operator(&apply.operator) {
                Some(title) => title,
                None => return self.explain_plan(text, &apply.input, depth),
            },
            Plan::Join(join) => format!(
                "{} {}{}",
                self.describe_join(join.id, join.strategy, join.kind),
                self.describe_condition(&join.keys, &join.residual),
                if self.algorithm_of(join) == protocol::Algorithm::Search { SEARCHED } else { "" }
            ),
            Plan::Union(_) => "Union all".to_owned(),
            Plan::Filling(filling) => {
                return filling
                    .input
                    .iter()
                    .for_each(|input| self.explain_plan(text, input, depth));
            }
            Plan::Awaited(Awaited::Shared(index), _) => format!("Shared subplan {index}"),
            Plan::Awaited(Awaited::Marks(_), _) => "Matched rows".to_owned(),
            Plan::Awaited(Awaited::LastRound, _) => "Last round".to_owned(),
            Plan::Recursive(_) => "Recursive union".to_owned(),
        };
        text.line(
            depth,
            format_args!("{title}  (estimated rows={:.0})", self.estimates.rows(plan)),
        );
        plan.children().into_iter().for_each(|child| self.explain_plan(text, child, depth + 1));
        if let Plan::Recursive(recursive) = plan {
            self.explain_plan(text, &recursive.step, depth + 1);
        }
    }

    fn explain_exchange(
        &self,
        text: &mut Text,
        id: ExchangeId,
        depth: usize,
        shown: &mut BTreeSet<ExchangeId>,
    ) {
        let Size { rows, bytes } = self.estimates.exchange(id).size;
        let title = match &self.estimates.exchange(id).layout {
            Layout::Result => "Result".to_owned(),
            Layout::Hashed(by) if !by.is_empty() => format!("Exchange {id} by {}", self.names(by)),
            Layout::Sorted(_) if self.estimates.exchange(id).key_ranges.len() > 1 => {
                format!("Exchange {id}, sorted and cut in ranges")
            }
            Layout::Sorted(_) => format!("Exchange {id}, sorted"),
            _ => format!("Exchange {id}"),
        };
        let first = shown.insert(id);
        text.line(
            depth,
            format_args!(
                "{title}  (rows={rows}, {bytes}){}",
                if first { "" } else { ", as above" }
            ),
        );
        let writers = self
            .stages
            .iter()
            .filter(|stage| stage.fragment.sink.exchange == id && stage.slices_committed() > 0);
        for stage in writers.filter(|_| first) {
            let (done, all) = (stage.slices_committed(), stage.slices_in_all());
            text.line(
                depth + 1,
                format_args!("Stage of version {}: {done} of {all} slices", stage.version.0),
            );
            self.explain_steps(text, stage, stage.fragment.steps.len(), depth + 2, shown);
        }
    }

    /// The first `count` steps of a stage, the last on top.
    fn explain_steps(
        &self,
        text: &mut Text,
        stage: &Launched,
        count: usize,
        depth: usize,
        shown: &mut BTreeSet<ExchangeId>,
    ) {
        let steps = &stage.fragment.steps[..count];
        match steps.last() {
            Some(Step::Apply(operator)) => {
                let title =
                    self.describe_operator(operator).inspect(|title| text.line(depth, title));
                self.explain_steps(
                    text,
                    stage,
                    count - 1,
                    depth + usize::from(title.is_some()),
                    shown,
                );
            }
            Some(Step::Join(join)) => {
                let index = steps.iter().filter(|step| matches!(step, Step::Join(_))).count() - 1;
                let counts = stage.counts.joins.get(index).copied().unwrap_or_default();
                let (title, condition) = (
                    self.describe_join(join.id, join.strategy(), join.kind),
                    self.describe_condition(&join.keys, &join.residual),
                );
                let estimated = counts.probed.0 as f64 * stage.planned_fanouts[index];
                let marks = join
                    .marks
                    .as_ref()
                    .map(|marks| format!(", marking matches in {}", marks.exchange))
                    .unwrap_or_default();
                let searched = if counts.searched.0 > 0 { SEARCHED } else { "" };
                let order = if stage.fragment.multiway_of(join.id).is_some() {
                    ", in any order"
                } else {
                    ""
                };
                text.line(
                    depth,
                    format_args!(
                        "{title} {condition}{searched}{marks}{order}  (estimated rows={estimated:.0}, rows={})",
                        counts.yielded
                    ),
                );
                self.explain_steps(text, stage, count - 1, depth + 1, shown);
                match &join.build.in_place {
                    Some(build) => {
                        let title = self.describe_narrowed_scan(&build.scan);
                        text.line(
                            depth + 1,
                            format_args!("{title}  (rows read={})", counts.fetched),
                        );
                    }
                    None => self.explain_blocks(text, &join.build.side, depth + 1, shown),
                }
            }
            None => match &stage.fragment.source {
                protocol::Source::Scan(scan) => {
                    let estimated = stage.estimated_source_rows * stage.share_done();
                    let title = self.describe_narrowed_scan(scan);
                    text.line(
                        depth,
                        format_args!(
                            "{title}  (estimated rows={estimated:.0}, rows={})",
                            stage.counts.source
                        ),
                    );
                }
                protocol::Source::Lookup(lookup) => {
                    text.line(depth, "Lookup, as one task");
                    let steps = self.describe_lookup(lookup).into_iter().flatten();
                    steps.for_each(|step| text.line(depth + 1, step));
                }
                protocol::Source::Exchange { .. } => {
                    self.explain_blocks(
                        text,
                        stage.portions.iter().flat_map(|portion| &portion.blocks),
                        depth,
                        shown,
                    );
                }
            },
        }
    }

    fn explain_blocks<'a>(
        &self,
        text: &mut Text,
        blocks: impl IntoIterator<Item = &'a Blocks>,
        depth: usize,
        shown: &mut BTreeSet<ExchangeId>,
    ) {
        let exchanges: BTreeSet<_> = blocks.into_iter().map(|blocks| blocks.exchange).collect();
        if exchanges.is_empty() {
            text.line(depth, "Empty");
        }
        exchanges
            .into_iter()
            .for_each(|exchange| self.explain_exchange(text, exchange, depth, shown));
    }

    /// An exchange in a few words, for the reason of a pivot.
    pub(crate) fn describe_exchange(&self, id: ExchangeId) -> String {
        let writer = self.stages.iter().rfind(|stage| stage.fragment.sink.exchange == id);
        match writer.map(|stage| (stage.joins().last(), &stage.fragment.source)) {
            Some((Some(join), _)) => format!("the output of {}", join.id),
            Some((None, protocol::Source::Scan(scan))) => {
                format!("the input from {}", self.estimates.tables[scan.table.index()].name)
            }
            _ => format!("exchange {id}"),
        }
    }

    /// A scan with its filters and its runtime filters.
    fn describe_narrowed_scan(&self, scan: &protocol::Scan) -> String {
        let mut title = self.describe_scan(scan.table, &scan.filters);
        let filtered = Vec::from_iter(scan.runtime_filters.iter().map(|it| it.column));
        if !filtered.is_empty() {
            title += &format!(", runtime filter on {}", self.names(&filtered));
        }
        let confined = Vec::from_iter(scan.key_ranges.iter().map(|it| it.0));
        if !confined.is_empty() {
            title += &format!(", key range on {}", self.names(&confined));
        }
        title
    }

    /// A title for the source and each step of each part, in the order in which they run.
    pub(crate) fn describe_lookup(&self, lookup: &protocol::Lookup) -> Vec<Option<String>> {
        let mut titles = Vec::new();
        for fragment in lookup.parts.iter().map(|part| &part.fragment) {
            let protocol::Source::Scan(scan) = &fragment.source else { continue };
            titles.push(Some(self.describe_narrowed_scan(scan)));
            titles.extend(fragment.steps.iter().map(|step| match step {
                Step::Apply(operator) => self.describe_operator(operator),
                Step::Join(join) => Some(format!(
                    "{} {}",
                    self.describe_join(join.id, "local", join.kind),
                    self.describe_condition(&join.keys, &join.residual)
                )),
            }));
        }
        titles
    }

    pub(crate) fn describe_scan(&self, table: protocol::TableId, filters: &[ExprId]) -> String {
        let name = &self.estimates.tables[table.index()].name;
        if filters.is_empty() {
            format!("Scan {name}")
        } else {
            format!("Scan {name} where {}", self.texts(filters.iter().copied(), " and "))
        }
    }

    pub(crate) fn describe_join(
        &self,
        id: protocol::JoinId,
        strategy: impl std::fmt::Display,
        kind: JoinKind,
    ) -> String {
        let (name, side) = match kind {
            JoinKind::Inner => ("inner", None),
            JoinKind::Full => ("full", None),
            JoinKind::Outer(side) => ("outer", Some(side)),
            JoinKind::Semi(side) => ("semi", Some(side)),
            JoinKind::Anti(side) => ("anti", Some(side)),
            JoinKind::Mark(side, _) => ("mark", Some(side)),
        };
        let keeping = match side {
            Some(Side::Probe) => ", keeping the probe side,",
            Some(Side::Build) => ", keeping the build side,",
            None => "",
        };
        format!("Join {id} {strategy} {name}{keeping}")
    }

    pub(crate) fn describe_condition(&self, keys: &[JoinKey], residual: &[ExprId]) -> String {
        let equalities = keys.iter().map(|key| {
            let equals = if key.null_safe { "is not distinct from" } else { "=" };
            format!("{} {equals} {}", self.names(&[key.probe]), self.names(&[key.build]))
        });
        let all: Vec<_> = equalities
            .chain(residual.iter().map(|&expr| self.estimates.expr(expr).text.clone()))
            .collect();
        if all.is_empty() { "on true".to_owned() } else { format!("on {}", all.join(" and ")) }
    }

    /// Nothing for an operator that only renames.
    pub(crate) fn describe_operator(&self, operator: &Operator) -> Option<String> {
        let first =
            |fetch: &Option<u64>| fetch.map(|fetch| format!(", first {fetch}")).unwrap_or_default();
        let by = |keys: &[ColumnId]| {
            if keys.is_empty() { String::new() } else { format!(" by {}", self.names(keys)) }
        };
        let aggregating = |title: &str, aggregate: &protocol::Aggregate| match self
            .texts(aggregate.calls.iter().map(|call| call.call), ", ")
        {
            calls if calls.is_empty() => format!("{title} to distinct rows{}", by(&aggregate.keys)),
            calls => format!("{title} {calls}{}", by(&aggregate.keys)),
        };
        Some(match operator {
            Operator::Filter(predicate) => {
                format!("Filter {}", self.estimates.expr(*predicate).text)
            }
            Operator::Project(columns) => {
                let computed = columns.iter().filter_map(|column| {
                    if let Value::Expr(expr) = column.1 { Some(expr) } else { None }
                });
                Some(self.texts(computed, ", "))
                    .filter(|texts| !texts.is_empty())
                    .map(|texts| format!("Compute {texts}"))?
            }
            Operator::PartialAggregate(aggregate)
                if aggregate.calls.iter().any(|call| call.weighting.changes_input()) =>
            {
                aggregating("Partial aggregate", aggregate) + ", of groups from below a join"
            }
            Operator::PartialAggregate(aggregate) => aggregating("Partial aggregate", aggregate),
            Operator::FinalAggregate(aggregate) => aggregating("Aggregate", aggregate),
            Operator::Window(window) => {
                format!("Window {}", self.texts(window.calls.iter().map(|call| call.1), ", "))
            }
            Operator::Divert(diversion) => format!(
                "Keep the slice's own {}, diverting other rows to {}",
                self.names(&[diversion.key]),
                diversion.sink.exchange
            ),
            Operator::Narrow(_) => "Narrow percentiles".into(),
            Operator::HotKeyFilter(filter) => format!(
                "{} {} hot keys of {}",
                if filter.keeps_hot { "Keep" } else { "Drop" },
                filter.hashes.len(),
                self.names(&filter.columns)
            ),
            Operator::TopN(list) => {
                format!("Shortlist{}{}", by(&list.partition), first(&Some(list.places)))
            }
            Operator::Sort { keys, fetch } => format!(
                "Sort{}{}",
                by(&keys.iter().map(|key| key.column).collect::<Vec<_>>()),
                first(fetch)
            ),
            Operator::Limit { skip, fetch } => format!("Limit, skipping {skip}{}", first(fetch)),
            Operator::Unnest { lists, .. } => format!(
                "Unnest {}",
                self.names(&lists.iter().map(|list| list.list).collect::<Vec<_>>())
            ),
        })
    }

    pub(crate) fn names(&self, columns: &[ColumnId]) -> String {
        columns
            .iter()
            .map(|column| self.estimates.columns[column.index()].name.as_str())
            .collect::<Vec<_>>()
            .join(", ")
    }

    pub(crate) fn texts(&self, exprs: impl Iterator<Item = ExprId>, between: &str) -> String {
        exprs.map(|expr| self.estimates.expr(expr).text.as_str()).collect::<Vec<_>>().join(between)
    }
}

fn describe_pivot(pivot: &Adaptation) -> String {
    let Adaptation { version, kind, reason, slices_kept, slices_remaining, .. } = pivot;
    let join = pivot.join.map(|join| format!(" of {join}")).unwrap_or_default();
    format!(
        "{version} {kind}{join}: {reason}  (slices kept={slices_kept}, remaining={slices_remaining})"
    )
}
