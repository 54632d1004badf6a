//! Lowering: an optimized logical plan becomes a [`Query`] over ids, and the [`Program`] that says
//! what the ids mean.
//!
//! - A column that is only renamed or passed on keeps its id, and selecting columns takes no
//!   operator, so the planner sees whole join graphs.
//! - Keys of joins, groups, windows and sorts are columns. Any other is computed below.
//! - Each column has the type that the logical plan gave it, since the expressions above were
//!   coerced to that. Where the physical expression yields another, it is cast.

mod aggregate;
mod audit;
mod barrier;
mod catalog_calls;
mod definitions;
mod join;
mod listings;
mod order;
mod repeatable;
mod row_positions;
mod scan;
mod sharing;
mod snapshot;
mod spans;
mod terms;
#[cfg(test)]
pub(crate) mod testing;
#[cfg(test)]
mod tests;
mod top_n;
mod unnest;
mod weights;
mod window;
mod wording;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, internal_err, not_impl_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, Projection, RecursiveQuery, Union, lit,
};
use itertools::{Itertools, izip};
use pivotwell_dialect::barrier::{conceal_for, hidden_view, leaks_if_reordered, outline};
use pivotwell_dialect::{TableKeys, defer_errors, is_round_number, to_error};
use pivotwell_executor::compile::changes::ChangeColumns;
use pivotwell_planner::query::{Audit, Filing, Query, Relation, TableSnapshot};
use pivotwell_protocol::{ColumnId, Rows, TableId, Target, Value};
use pivotwell_visit::TreeNode;

use self::definitions::Definitions;
pub use self::scan::constant_rows;
use crate::selectivity::Profile;
use pivotwell_executor::program::{self, Program};

#[derive(Clone, Debug)]
pub struct Lowered {
    pub query: Query,
    pub program: Program,
    /// The result's fields under their own names. All are nullable.
    pub schema: SchemaRef,
    /// The tables of which all files were listed, with the rows in them.
    pub counted: Vec<(Arc<pivotwell_catalog::Table>, Rows)>,
    /// Set if it reads a view that hides rows from its user: all that they may see of its plan.
    pub outline: Option<String>,
    /// It hides rows, and so cannot tell whether its joins repeat what it adds up.
    pub has_unwatched_sums: bool,
    /// On which it was planned.
    pub rights: Vec<pivotwell_catalog::UsedRight>,
}

impl Lowered {
    /// The files of a stored `table` that its scans read. None, if it has no such scan.
    pub fn snapshot_of(&self, table: &str) -> TableSnapshot {
        // `VALUES` and a series are listed under names that a table can have too.
        let is_stored = |files: &TableSnapshot| files.files().iter().next()?.stored_id();
        let named = self.query.tables.iter().filter(|it| it.name == table);
        named.map(|it| &it.files).find(|it| is_stored(it).is_some()).cloned().unwrap_or_default()
    }

    /// Hides its steps, counts and errors as a view's barrier does. It is for a write that reads a `table`
    /// which its user may change and not read.
    pub fn hide_rows_of(&mut self, table: &str) {
        self.program.set_hides_rows(true);
        self.has_unwatched_sums |= self.query.stop_watching_sums();
        self.outline = Some(format!(
            "Write: {table}\nThe plan, and its counts, would tell of rows that you may not read.\n"
        ));
    }

    /// Has its rows written to `target` as the columns of `schema`, by position. Its result is then
    /// the [files](pivotwell_formats::write::written_files) that hold them, or the reports of its `changes`.
    pub fn writing(
        mut self,
        target: Target,
        schema: SchemaRef,
        changes: Option<ChangeColumns>,
        new_columns: Vec<usize>,
    ) -> pivotwell_protocol::Result<Self> {
        let is_stored = matches!(target, Target::Table(_));
        let result = self.program.write_to(target, schema, new_columns, changes);
        let schema = result.map_err(to_error)?;
        self.query.filing.get_or_insert(if is_stored {
            Filing::Stored
        } else {
            Filing::AFileASlice
        });
        Ok(Self { schema, ..self })
    }
}

/// Lowers the plan of a query, as `pivotwell_dialect::optimize` returns it. Lists the tables' files,
/// and reads the small tables that have no files, such as the system's.
pub async fn lower(
    plan: &LogicalPlan,
    state: &SessionState,
) -> pivotwell_protocol::Result<Lowered> {
    let lowered = async {
        let safe = defer_errors(plan.clone(), false)?;
        let audits = audit::scans_of(&safe)?;
        let (read, listed) =
            tokio::try_join!(snapshot::take_all(&safe, state), listings::take_all(&safe, &audits))?;
        Lowering::new(plan, &safe, state, read, listed, audits)?.finish(&safe, plan.schema())
    };
    lowered.await.map_err(|error| conceal_for(plan, to_error(error)))
}

struct Lowering {
    definitions: Definitions,
    outline: Option<String>,
    snapshots: snapshot::Snapshots,
    listings: listings::Listings,
    audit_scans: audit::AuditScans,
    audits: Vec<Audit>,
    names: scan::Names,
    pinned_tables: HashMap<String, TableId>,
    counted: Vec<(Arc<pivotwell_catalog::Table>, Rows)>,
    /// Each scan of a table of files, with its first column.
    scans: Vec<(TableId, ColumnId)>,
    sharing: sharing::Sharing,
    /// The recursive queries whose steps are being lowered, with their columns.
    recursions: Vec<(String, Vec<ColumnId>)>,
    /// The columns that number the rounds of a recursion.
    round_numbers: Vec<ColumnId>,
    /// The results of aggregates in which only the order of the items can vary.
    unordered_lists: Vec<ColumnId>,
    has_joins: bool,
    table_keys: TableKeys,
    /// The columns of each enforced key that a scan reads.
    scanned_keys: Vec<Vec<ColumnId>>,
}

/// A lowered plan.
struct Node {
    relation: Relation,
    /// One for each field of the plan. They may repeat, and the relation may yield more.
    columns: Vec<ColumnId>,
}

impl Node {
    /// Rewrites an expression over the plan's `schema` to read this node's columns.
    fn resolve(&self, expr: &Expr, schema: &DFSchema) -> Result<Expr> {
        resolve(expr, |column| Ok(self.columns[schema.index_of_column(column)?]))
    }

    /// Its relation, yielding the `computed` columns as well as its own.
    fn with(self, computed: Vec<(ColumnId, Value)>) -> Relation {
        project(self.relation, &self.columns, computed)
    }
}

impl Lowering {
    fn new(
        optimized: &LogicalPlan,
        plan: &LogicalPlan,
        state: &SessionState,
        snapshots: snapshot::Snapshots,
        listings: listings::Listings,
        audit_scans: audit::AuditScans,
    ) -> Result<Self> {
        let (mut definitions, outline) = (Definitions::new(state.task_ctx()), outline(optimized));
        definitions.hides_rows = outline.is_some();
        definitions.is_fenced = definitions.hides_rows && leaks_if_reordered(optimized);
        Ok(Self {
            definitions,
            outline,
            snapshots,
            listings,
            audit_scans,
            audits: Vec::new(),
            names: scan::Names::of(plan)?,
            pinned_tables: HashMap::new(),
            counted: Vec::new(),
            scans: Vec::new(),
            sharing: sharing::Sharing::of(plan)?,
            recursions: Vec::new(),
            round_numbers: Vec::new(),
            unordered_lists: Vec::new(),
            has_joins: false,
            table_keys: state
                .config_options()
                .extensions
                .get::<TableKeys>()
                .cloned()
                .unwrap_or_default(),
            scanned_keys: Vec::new(),
        })
    }

    fn finish(mut self, plan: &LogicalPlan, result: &DFSchema) -> Result<Lowered> {
        let Node { relation: root, columns: output } = self.lower(plan)?;
        self.define_row_positions()?;
        self.define_weights()?;
        let Definitions { mut program, columns, exprs, tables, hides_rows, .. } = self.definitions;
        program.set_hides_rows(hides_rows);
        let fields = result.fields().iter();
        let fields = fields.map(|field| field.as_ref().clone().with_nullable(true));
        let schema = SchemaRef::new(arrow::datatypes::Schema::new(fields.collect_vec()));
        let (shared, audits) = (self.sharing.into_relations(), self.audits);
        let mut query =
            Query { root, output, columns, exprs, tables, shared, audits, filing: None };
        Ok(Lowered {
            has_unwatched_sums: hides_rows && query.stop_watching_sums(),
            query,
            program,
            schema,
            counted: self.counted,
            outline: self.outline,
            rights: Vec::new(),
        })
    }

    #[recursive::recursive]
    fn lower(&mut self, plan: &LogicalPlan) -> Result<Node> {
        match self.read_shared(plan)? {
            Some(reader) => Ok(reader),
            None => self.lower_unshared(plan),
        }
    }

    fn lower_unshared(&mut self, plan: &LogicalPlan) -> Result<Node> {
        let node = match plan {
            LogicalPlan::TableScan(scan) => self.scan(scan),
            LogicalPlan::Values(values) => self.values(values),
            LogicalPlan::EmptyRelation(empty) => self.empty(empty),
            LogicalPlan::Projection(projection) => self.projection(projection),
            LogicalPlan::Filter(filter) => {
                let input = self.lower(&filter.input)?;
                let predicate = input.resolve(&filter.predicate, filter.input.schema())?;
                self.filter(input, predicate)
            }
            LogicalPlan::Join(join) => {
                self.has_joins = true;
                self.join(join)
            }
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate),
            LogicalPlan::Distinct(Distinct::All(input)) => self.distinct(input),
            LogicalPlan::Window(window) => self.window(window),
            LogicalPlan::Sort(sort) => self.sort(sort),
            LogicalPlan::Limit(limit) => self.limit(limit),
            LogicalPlan::Union(union) => self.union(union),
            LogicalPlan::Unnest(unnest) => self.unnest(unnest),
            LogicalPlan::RecursiveQuery(recursive) => self.recursive(recursive),
            LogicalPlan::SubqueryAlias(alias) if hidden_view(plan).is_some() => {
                let was_in_view = std::mem::replace(&mut self.definitions.is_in_view, true);
                let view = self.lower(&alias.input);
                self.definitions.is_in_view = was_in_view;
                self.fence(view?)
            }
            LogicalPlan::SubqueryAlias(alias) => self.lower(&alias.input),
            LogicalPlan::Subquery(subquery) => self.lower(&subquery.subquery),
            LogicalPlan::Repartition(repartition) => self.lower(&repartition.input),
            other => not_impl_err!("a query cannot contain {}", other.display()),
        };
        self.conform(node?, plan.schema())
    }

    /// Casts the columns whose types are not those of `schema`.
    fn conform(&mut self, node: Node, schema: &DFSchema) -> Result<Node> {
        if node.columns.len() != schema.fields().len() {
            return internal_err!("{} columns were lowered for {schema}", node.columns.len());
        }
        let mut casts = Vec::new();
        let columns = node.columns.iter().zip(schema.fields()).map(|(&id, field)| {
            if self.definitions.program.data_type(id)? == field.data_type() {
                return Ok(id);
            }
            self.definitions.compute(program::column(id), Some(field.data_type()), &mut casts)
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        Ok(Node { relation: project(node.relation, &columns, casts), columns })
    }

    fn projection(&mut self, projection: &Projection) -> Result<Node> {
        let mut input = self.lower(&projection.input)?;
        let items = projection.expr.iter().map(|it| input.resolve(it, projection.input.schema()));
        let items: Vec<_> = items.try_collect()?;
        self.note_sorted_lists(&items, &input.relation)?;
        let (mut columns, mut computed) = (Vec::new(), Vec::new());
        for (expr, resolved, field) in izip!(&projection.expr, items, projection.schema.fields()) {
            let resolved = match is_round_number(&resolved) {
                // Without a recursion there are no rows, since a condition was never true.
                true => number_rounds(&mut input.relation).map_or(lit(0_i64), program::column),
                false => resolved,
            };
            let id = self.definitions.compute(resolved, Some(field.data_type()), &mut computed)?;
            if let Expr::Alias(alias) = expr {
                self.definitions.offer_name(id, &alias.name);
            }
            columns.push(id);
        }
        Ok(Node { relation: project(input.relation, &columns, computed), columns })
    }

    fn filter(&mut self, mut node: Node, predicate: Expr) -> Result<Node> {
        for conjunct in split_conjunction_owned(predicate) {
            top_n::note(&conjunct, &mut node.relation, &self.definitions.program);
            let predicate = self.definitions.predicate(conjunct)?;
            node.relation = Relation::Filter { input: Box::new(node.relation), predicate };
        }
        Ok(node)
    }

    fn union(&mut self, union: &Union) -> Result<Node> {
        let branches: Vec<_> = union.inputs.iter().map(|input| self.lower(input)).try_collect()?;
        let columns = union.schema.fields().iter().enumerate().map(|(position, field)| {
            let sources = branches.iter().map(|branch| branch.columns[position]);
            self.definitions.merged_column(field, sources)
        });
        let columns: Vec<_> = columns.try_collect()?;
        let inputs = branches.into_iter().map(|branch| self.redefine(branch, &columns));
        Ok(Node {
            relation: Relation::Union { inputs: inputs.try_collect()?, columns: columns.clone() },
            columns,
        })
    }

    fn recursive(&mut self, query: &RecursiveQuery) -> Result<Node> {
        let columns = self.definitions.unknown_columns(&query.schema)?;
        let seed = self.lower(&query.static_term)?;
        let seed = Box::new(self.redefine(seed, &columns)?);
        self.recursions.push((query.name.clone(), columns.clone()));
        let step = self.lower(&query.recursive_term)?;
        self.recursions.pop();
        let step = Box::new(self.redefine(step, &columns)?);
        let fields = columns.iter().zip(query.schema.fields());
        let compared = fields.filter(|(_, field)| !pivotwell_dialect::field_has_spellings(field));
        let distinct = query.is_distinct.then(|| compared.map(|(id, _)| *id).collect());
        let bigint = &DataType::Int64;
        let number = self.definitions.column("round", bigint, Profile::of_type(bigint))?;
        self.round_numbers.push(number);
        let relation =
            Relation::Recursive { seed, step, columns: columns.clone(), distinct, number };
        Ok(Node { relation, columns })
    }

    /// Makes a branch yield its columns under the ids, and with the types, that all branches share.
    fn redefine(&mut self, branch: Node, shared: &[ColumnId]) -> Result<Relation> {
        if branch.columns.len() != shared.len() {
            return internal_err!("the branches of a union differ in their number of columns");
        }
        let values = (shared.iter().zip(branch.columns))
            .map(|(&id, own)| Ok((id, self.definitions.value_for(id, own)?)));
        let columns = values.collect::<Result<_>>()?;
        Ok(Relation::Project { input: Box::new(branch.relation), columns })
    }
}

/// Rewrites an expression to read columns by their ids, and drops its aliases.
fn resolve(
    expr: &Expr,
    id_of: impl Fn(&datafusion::common::Column) -> Result<ColumnId>,
) -> Result<Expr> {
    let resolved = expr.clone().transform_up(|node| match node {
        Expr::Column(column) => Ok(Transformed::yes(program::column(id_of(&column)?))),
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        Expr::Exists(_)
        | Expr::InSubquery(_)
        | Expr::ScalarSubquery(_)
        | Expr::SetComparison(_)
        | Expr::OuterReferenceColumn(..) => {
            not_impl_err!("this subquery cannot be turned into a join: {node}")
        }
        _ => Ok(Transformed::no(node)),
    });
    resolved.data()
}

/// `input`, yielding at least `kept` and `computed`. With nothing to compute, that is `input`.
fn project(input: Relation, kept: &[ColumnId], computed: Vec<(ColumnId, Value)>) -> Relation {
    if computed.is_empty() {
        return input;
    }
    let passed = kept.iter().map(|&id| (id, Value::Column(id)));
    let columns = computed.into_iter().chain(passed).unique_by(|(id, _)| *id);
    Relation::Project { input: Box::new(input), columns: columns.sorted_by_key(|c| c.0).collect() }
}

/// Has the recursion that `relation` filters and projects also yield the numbers of its rounds.
#[recursive::recursive]
fn number_rounds(relation: &mut Relation) -> Option<ColumnId> {
    match relation {
        Relation::Recursive { columns, number, .. } => {
            let (own, number) = (columns.clone(), *number);
            let nothing = Relation::Union { inputs: Vec::new(), columns: Vec::new() };
            let recursion = std::mem::replace(relation, nothing);
            *relation = project(recursion, &own, vec![(number, Value::Column(number))]);
            Some(number)
        }
        Relation::Filter { input, .. } => number_rounds(input),
        Relation::Project { input, columns } => {
            let number = number_rounds(input)?;
            if columns.iter().all(|column| column.0 != number) {
                columns.push((number, Value::Column(number)));
            }
            Some(number)
        }
        _ => None,
    }
}

/// Identifies a part of the plan for as long as the plan is borrowed.
fn address<T>(part: &T) -> usize {
    std::ptr::from_ref(part).addr()
}
