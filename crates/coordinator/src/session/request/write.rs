//! From the text of `CREATE TABLE`, `INSERT` or `COPY` to the query that writes its files.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use pivotwell_catalog::{Change, duplicate_table};
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::lower::{Lowered, lower};
use pivotwell_sql::tables::{Creation, Insertion};

use super::{Planned, Request};
use crate::session::copy_files::Load;
use crate::session::writes::Writing;

enum Kind {
    Create(Creation),
    Insert(Insertion),
}

impl Request {
    /// The types of its parameters.
    pub async fn describe_write(mut self) -> Result<Vec<DataType>> {
        let (_, query) = self.kind()?;
        self.pin_query(query).await?;
        Ok(self.parameters.into_iter().map(|it| it.data_type.unwrap_or(DataType::Utf8)).collect())
    }

    /// `None` if the table exists, and the statement is content with that.
    pub async fn plan_write(mut self) -> Result<Option<Writing>> {
        let (kind, query) = self.kind()?;
        if let Kind::Create(creation) = &kind
            && !creation.replace
            && self.engine.tables.catalog().table(&creation.name).is_some()
        {
            return creation.if_not_exists.then_some(None).ok_or(duplicate_table(&creation.name));
        }
        let pinned = self.pin_query(query).await?;
        let (state, mut plan) = self.bind(pinned).await?;
        if let Kind::Insert(insertion) = &kind {
            plan = insertion.assign(plan, &state).await?;
        }
        let Planned { state, plan, schema } = self.optimize(state, plan)?;
        let rows = match &kind {
            Kind::Create(creation) if !creation.has_rows => None,
            _ => Some(lower(&plan, &state).await?),
        };
        Ok(Some(match kind {
            Kind::Insert(Insertion { table, layout, .. }) => {
                Writing { change: Change::Append(table), layout, rows, if_not_exists: false }
            }
            Kind::Create(creation) => {
                let (definition, layout) = creation.define(&schema)?;
                let (replace, if_not_exists) = (creation.replace, creation.if_not_exists);
                let change = Change::Create { definition, layout: layout.clone(), replace };
                Writing { change, layout, rows, if_not_exists }
            }
        }))
    }

    pub async fn plan_load(self, load: Load) -> Result<Writing> {
        let Load { table, columns, location, format } = load;
        let tables = &self.engine.tables;
        tables.catalog().refresh()?;
        let (insertion, state, files) = tables.load(&table, &columns, &location, format).await?;
        let assigned = insertion.assign(files, &state).await?;
        let Planned { state, plan, .. } = self.optimize(state, assigned)?;
        let (Insertion { table, layout, .. }, rows) = (insertion, lower(&plan, &state).await?);
        Ok(Writing {
            change: Change::Append(table),
            layout,
            rows: Some(rows),
            if_not_exists: false,
        })
    }

    /// A query for the cluster, whatever it reads, and the columns of a file of its rows.
    pub async fn plan_rows(mut self) -> Result<(Lowered, SchemaRef)> {
        let pinned = self.pin().await?;
        let Planned { state, plan, schema } = self.plan(pinned).await?;
        let fields =
            schema.fields().iter().map(|it| Field::new(it.name(), it.data_type().clone(), true));
        Ok((lower(&plan, &state).await?, Arc::new(Schema::new(fields.collect::<Vec<_>>()))))
    }

    fn kind(&self) -> Result<(Kind, Box<ast::Query>)> {
        self.engine.tables.catalog().refresh()?;
        let no_write = || Error::internal("a statement writes no table");
        let Parsed::Statement(statement) = self.statement.syntax()? else { return Err(no_write()) };
        match *statement {
            ast::Statement::CreateTable(create) => {
                Creation::of(create).map(|(it, query)| (Kind::Create(it), query))
            }
            ast::Statement::Insert(insert) => {
                self.engine.tables.insertion(insert).map(|(it, query)| (Kind::Insert(it), query))
            }
            _ => Err(no_write()),
        }
    }
}
