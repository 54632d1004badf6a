//! For protocols whose clients read several answers at once, and watch a statement from outside.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::BoxFuture;
use pivotwell_catalog::{Layout, RelationKind};
use pivotwell_dialect::to_error;
use pivotwell_formats::scan::Rules;
use pivotwell_protocol::{Adaptation, Identity, QueryId, Result};
use pivotwell_sql::system::SYSTEM;
use pivotwell_sql::tables::Tables;

use super::variables::Variables;
use super::{Answer, ArrowNumeric, Engine, Interrupt, LatestQuery, Outcome, Session, planning};

/// Refuses rows of `RETURNING` that could not be sent. Its first batch is empty, and shows the columns.
pub type ReturnedCheck =
    Box<dyn Fn(RecordBatch, ArrowNumeric) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// What one user may see of the catalog.
pub struct Listing {
    pub schemas: Vec<String>,
    pub relations: Vec<Relation>,
}

/// A table or a view.
pub struct Relation {
    pub schema: String,
    pub name: String,
    pub is_view: bool,
    pub columns: SchemaRef,
    /// The positions of its columns.
    pub primary_key: Vec<usize>,
    /// If it was given one.
    pub key_name: Option<String>,
}

impl Session {
    /// Begins a statement whose cancellation and timeout touch no other.
    pub fn begin_apart(&mut self) -> (Interrupt, LatestQuery) {
        (self.interrupt, self.latest_query) = Default::default();
        self.begin_statement();
        self.activity.begin_apart(&self.interrupt);
        (self.interrupt.clone(), self.latest_query.clone())
    }

    /// The last answer of a call, whose changes commit before it is read. So its query must not be
    /// able to fail after that, and `check` must refuse any rows that could not be sent.
    pub async fn before_commit<Checking: Future<Output = Result<()>>>(
        &self,
        answer: Answer,
        check: impl Fn(RecordBatch) -> Checking,
    ) -> Result<Answer> {
        if self.in_transaction() || !self.has_uncommitted_changes() {
            return Ok(answer);
        }
        let room = self.engine.quotas.limits(&self.identity.name).spool;
        answer.computed(self.engine.driver.spool.clone(), room, check).await
    }

    /// For a statement that is about to commit. See [`Self::returned_check`].
    pub(super) async fn check_returned(&self, mut outcome: Result<Outcome>) -> Result<Outcome> {
        if let (Some(check), Ok(Outcome::Done(done))) = (&self.returned_check, &mut outcome)
            && let Some(answer) = done.returned.take()
        {
            let check = |batch| check(batch, self.arrow_numeric());
            check(RecordBatch::new_empty(answer.schema().clone())).await?;
            let room = self.engine.quotas.limits(&self.identity.name).spool;
            let checked = answer.computed(self.engine.driver.spool.clone(), room, check).await?;
            done.returned = Some(Box::new(checked));
        }
        outcome
    }

    pub fn all_variables(&self) -> impl Iterator<Item = (&'static str, String)> {
        self.variables.all()
    }

    /// Those that differ from what the session began with, but for what has yet to commit.
    pub fn changed_variables(&self) -> Vec<(String, String)> {
        self.committed_variables().changed_since(&self.at_startup)
    }

    /// What `RESET` goes back to, where that is not the built-in default.
    pub fn first_values(&self) -> Vec<(String, String)> {
        let mut values = self.at_startup.changed_since(&Variables::default());
        values.retain(|(name, _)| name != "is_superuser");
        values
    }

    /// For a new session that stands in for one with these [first values](Self::first_values).
    pub fn begin_with(&mut self, first_values: Vec<(String, String)>) -> Result<()> {
        self.at_startup = Variables::at_startup(self.identity.admin, first_values)?;
        self.reset_all();
        Ok(())
    }

    /// For a client whose session may be replaced between two calls without its knowing. While this
    /// is set, a transaction that would leave a variable changed fails instead of committing.
    pub fn restrict_to_one_call(&mut self, is_stateless: bool) {
        self.is_stateless = is_stateless;
    }

    pub fn allows_jdbc_writes(&self) -> bool {
        self.variables.allows_jdbc_writes()
    }

    pub fn has_named_zone(&self) -> bool {
        self.variables.has_named_zone()
    }

    pub fn arrow_numeric(&self) -> ArrowNumeric {
        self.variables.arrow_numeric
    }
}

impl Engine {
    /// A query's entries in the adaptation log, as they occurred. `None` if a view hides them from
    /// the query's user.
    pub async fn pivots(&self, query: QueryId) -> Result<Option<Vec<Adaptation>>> {
        let catalog = self.catalog().clone();
        let reading = async move {
            let log = catalog.adaptations(query.0..query.0 + 1, 1)?;
            let is_open = catalog.query(query)?.is_none_or(|it| !it.concealed);
            Ok(is_open.then(|| log.into_iter().map(|it| it.adaptation).collect()))
        };
        self.threads.run(reading).await
    }

    pub async fn listing(self: &Arc<Self>, tables: &Tables, reader: &Identity) -> Result<Listing> {
        let proof = self.storage.await_proof().await?;
        let (tables, reader) = (tables.clone(), self.logins.current(reader).await?);
        let views = planning::describe_views(self, &tables, &reader).await?;
        let listing = async move {
            tables.catalog().refresh()?;
            let (catalog, views, mut relations) =
                (tables.catalog(), HashMap::<_, _>::from_iter(views), Vec::new());
            let directory = catalog.directory()?;
            let who = directory.principal(&reader.into())?;
            for relation in directory.visible(&who) {
                let full = directory.name_of(relation);
                let table = catalog
                    .table_with_layout(&full.to_string())?
                    .filter(|it| directory.entry_of(&it.0).is_some());
                let (columns, layout, is_view) = match (&relation.kind, table) {
                    (RelationKind::View(links), _)
                        if let Some(columns) = views.get(&links.body) =>
                    {
                        (columns.0.clone(), None, true)
                    }
                    (_, Some((table, layout))) => {
                        (Rules::left_out(&table.definition.schema), layout, false)
                    }
                    _ => continue,
                };
                let key = layout.and_then(|Layout { constraints, .. }| {
                    let at = constraints.primary? as usize;
                    let name = constraints.key_names.get(at).cloned().flatten();
                    Some((constraints.keys.get(at)?.clone(), name))
                });
                let (schema, name, (primary_key, key_name)) =
                    (full.schema, full.name, key.unwrap_or_default());
                relations.push(Relation { schema, name, is_view, columns, primary_key, key_name });
            }
            let schemas = directory
                .visible_schemas(&who)
                .map(|it| it.name.clone())
                .chain([SYSTEM.into()])
                .collect();
            if let Some(system) = tables.schema_named(SYSTEM) {
                for name in system.table_names() {
                    let Some(table) = system.table(&name).await.map_err(to_error)? else {
                        continue;
                    };
                    relations.push(Relation {
                        schema: SYSTEM.into(),
                        name,
                        is_view: true,
                        columns: table.schema(),
                        primary_key: Vec::new(),
                        key_name: None,
                    });
                }
            }
            Ok(Listing { schemas, relations })
        };
        let relations = self.threads.run(listing).await;
        self.storage.check_proof(proof).await.and(relations)
    }
}
