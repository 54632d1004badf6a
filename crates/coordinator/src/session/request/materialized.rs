//! The query that fills a materialized view. It reads the hidden view, and so has the rights of its owner.

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use pivotwell_catalog::{Need, QualifiedName, Refill, WrittenName, conflict};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::{Creation, Insertion};

use super::Request;
use crate::session::jobs::{NewTable, SentWrite};
use crate::session::script::{parse_one, query_in};
use crate::session::statement::materialized::Filling;

impl Request {
    pub(super) async fn plan_filling(&mut self, filling: &Filling) -> Result<Option<SentWrite>> {
        match filling {
            Filling::First { table, query } => self.plan_first_rows(table, query).await,
            Filling::Refresh(name) => self.plan_refresh(name).await.map(Some),
        }
        .map_err(Error::unlocated)
    }

    async fn plan_first_rows(
        &mut self,
        table: &QualifiedName,
        query: &QualifiedName,
    ) -> Result<Option<SentWrite>> {
        let sql = format!("CREATE TABLE {} AS SELECT * FROM {}", table.to_sql(), query.to_sql());
        if let Parsed::Statement(statement) = parse_one(&sql)?
            && let ast::Statement::CreateTable(create) = *statement
        {
            let (creation, source) = Creation::of(create, table, &sql, &self.origin())?;
            return self.plan_creation(creation, source).await;
        }
        Err(Error::internal("a materialized view has no table"))
    }

    /// The table keeps its columns, its keys, and all that the directory has of it.
    async fn plan_refresh(&mut self, written: &WrittenName) -> Result<SentWrite> {
        let (directory, who) = (self.host.tables.directory()?, self.principal()?);
        let entry = directory.find(&who, written)?;
        directory.authorize(&who, entry, Need::Ownership)?;
        let view = directory.query_of(entry).ok_or_else(|| {
            let message = format!("\"{}\" is not a materialized view", entry.name);
            Error::new(SqlState::WRONG_OBJECT_TYPE, message)
        })?;
        let name = directory.name_of(entry).to_string();
        let (old, layout) = self.host.tables.stored_table(&name)?;
        directory.entry_of(&old).ok_or_else(|| conflict(&name))?;
        let sql = format!("SELECT * FROM {}", directory.name_of(view).to_sql());
        let query =
            query_in(parse_one(&sql)?).ok_or_else(|| Error::internal("a view is no query"))?;
        let definition = old.definition.clone();
        let insertion = Insertion::into_new(definition.clone(), layout.clone());
        let renamed = |text: String| text.replace(&view.name, &entry.name);
        // A policy, a view or a system table may choose rows by the user, and the owner gets to read them.
        // What was made before the first user belongs to the cluster, and so to every administrator.
        let own = self.viewer.clone();
        if let Some(owner) = directory.users.by_id(entry.owner.0)
            && own.identity.account != Some(owner.id)
        {
            self.viewer = own.on_behalf_of(owner.identity());
        }
        let rows = self.assigned(&insertion, query).await;
        self.viewer = own;
        let rows = rows.map_err(|error| Error {
            message: renamed(error.message),
            detail: error.detail.map(renamed),
            hint: error.hint.map(|it| it.replace("OR REPLACE VIEW", "MATERIALIZED VIEW")),
            ..error
        });
        let added_columns = Vec::from_iter(0..definition.schema.fields().len());
        let refills = Some((old.version(), Refill::Refresh, Vec::new()));
        let creates = Some(NewTable { definition, replace: true, keeps_copies: true, refills });
        let rows = Some(rows?.into());
        Ok(SentWrite { creates, layout, rows, added_columns, ..Default::default() })
    }
}
