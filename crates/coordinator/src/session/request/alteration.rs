//! From the text of `ALTER TABLE` to the table's next definition, and to the query that writes it again if need be.

use arrow::array::RecordBatch;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use pivotwell_catalog::{Altered, Layout, Need, Refill, TableDefinition, conflict};
use pivotwell_protocol::{Error, Result};
use pivotwell_runtime::nul_bytes::check_no_nul;
use pivotwell_sql::tables::{Alteration, Creation, Insertion, Source, written_name};
use pivotwell_visit::PlanWalks;

use super::Request;
use crate::session::jobs::{NewTable, SentWrite};
use crate::session::parameters;
use crate::session::script::{parse_one, query_in};

impl Request {
    /// `None` if the table is missing, and the statement is content with that.
    pub(super) async fn plan_alteration(
        &mut self,
        alter: ast::AlterTable,
    ) -> Result<Option<SentWrite>> {
        let (directory, who) = (self.host.tables.directory()?, self.principal()?);
        let Some(entry) = directory.find_if(&who, &written_name(&alter.name)?, alter.if_exists)?
        else {
            return Ok(None);
        };
        directory.authorize(&who, entry, Need::Ownership)?;
        let is_of_an_index = |it: &ast::AlterTableOperation| {
            use ast::AlterTableOperation::{AddConstraint, DropConstraint};
            matches!(
                it,
                AddConstraint { constraint: ast::TableConstraint::Unique(_), .. }
                    | DropConstraint { .. }
            )
        };
        if !alter.operations.iter().all(is_of_an_index) {
            entry.check_changeable()?;
        }
        let name = directory.name_of(entry).to_string();
        let (old, layout) = self.host.tables.stored_table(&name)?;
        directory.entry_of(&old).ok_or_else(|| conflict(&name))?;
        let mut alteration = Alteration::new(&directory, entry, &old.definition, &layout);
        for operation in &alter.operations {
            match operation {
                ast::AlterTableOperation::AddColumn {
                    if_not_exists,
                    column_def,
                    column_position: None,
                    ..
                } => {
                    if !(*if_not_exists && alteration.has_column(&column_def.name)) {
                        let (definition, layout) = self.table_of(column_def, &alteration).await?;
                        let value = self
                            .constant_default(&definition, &layout)
                            .await
                            .map_err(Error::unlocated)?;
                        alteration.add_column(&definition, &layout, value)?;
                        alteration.add_checks(&Alteration::table_of(column_def), &self.origin())?;
                    }
                }
                ast::AlterTableOperation::AlterColumn {
                    column_name,
                    op: ast::AlterColumnOperation::SetDataType { data_type, using: None, .. },
                } => {
                    let column = ast::ColumnDef {
                        name: column_name.clone(),
                        data_type: data_type.clone(),
                        options: Vec::new(),
                    };
                    let (definition, layout) = self.table_of(&column, &alteration).await?;

                    alteration.change_type(column_name, &definition, &layout)?;
                }
                ast::AlterTableOperation::AddConstraint {
                    constraint: check @ ast::TableConstraint::Check(_),
                    not_valid: false,
                } => {
                    let table = CreateTableBuilder::new(alter.name.clone());
                    let table = table.constraints(vec![check.clone()]).build();
                    alteration.add_checks(&table, &self.origin())?;
                }
                other => alteration.apply(other)?,
            }
        }
        let (query, added_columns) =
            (alteration.rewrites.then(|| alteration.rows()), alteration.added_columns());
        let (altered, layout) = alteration.finish()?;
        let Some(query) = query.transpose()? else {
            return Ok(Some(SentWrite { alters: Some(altered), layout, ..Default::default() }));
        };
        // An owner may alter a table that they may not read. New defaults were planned with their rights.
        self.statement.may_read = Some(old.id);
        let Altered { definition, changes, .. } = altered;
        let insertion = Insertion::into_new(definition.clone(), layout.clone());
        let rows = Some(self.assigned(&insertion, query).await.map_err(Error::unlocated)?.into());
        let refills = Some((old.version(), Refill::Alter, changes));
        let creates = Some(NewTable { definition, replace: true, keeps_copies: true, refills });
        Ok(Some(SentWrite { creates, layout, rows, added_columns, ..Default::default() }))
    }

    /// A table with only this `column`.
    async fn table_of(
        &mut self,
        column: &ast::ColumnDef,
        alteration: &Alteration,
    ) -> Result<(TableDefinition, Layout)> {
        let table = Alteration::table_of(column);
        parameters::check_none(&table.columns)?;
        // The text of a default ends where the list of columns does.
        let text = format!("{}\n)", self.statement.text);
        let (creation, source) = Creation::of(table, &alteration.name, &text, &self.origin())?;
        let (Source::Query(query) | Source::Listed { columns: query, .. }) = source;
        let pinned = self.pin_query(query).await?;
        let (state, written) = self.bind(pinned).await.map_err(Error::unlocated)?;
        let schema = self.optimize(state, written.clone())?.schema;
        creation.define(&written, &schema, None)
    }

    /// The default of [such a table](Self::table_of), as it would be stored. `None` if each row needs its own,
    /// or if no row may have it.
    async fn constant_default(
        &mut self,
        table: &TableDefinition,
        layout: &Layout,
    ) -> Result<Option<RecordBatch>> {
        let mut insertion = Insertion::into_new(table.clone(), layout.clone());
        let row = query_in(parse_one("VALUES (DEFAULT)")?);
        let mut row = row.ok_or_else(|| Error::internal("a row is no query"))?;
        insertion.prepare_values(&mut row);
        let pinned = self.pin_query(row).await?;
        let (state, plan) = self.bind(pinned).await?;
        let plan = insertion.assign(plan, self.defaults(&insertion, 1).await?)?;
        if is_volatile(&plan) {
            return Ok(None);
        }
        let value = self.optimize(state, plan).ok().and_then(|it| insertion.compute(&it.plan));
        Ok(value.filter(|it| check_no_nul(it, it.schema_ref()).is_ok()))
    }
}

fn is_volatile(plan: &LogicalPlan) -> bool {
    let mut is_volatile = false;
    let _ = plan.apply_with_subqueries_dyn(&mut |node| {
        is_volatile |= node.expressions().iter().any(Expr::is_volatile);
        Ok(TreeNodeRecursion::Continue)
    });
    is_volatile
}
