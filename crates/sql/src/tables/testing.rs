//! A catalog and a data folder for tests, with DataFusion standing in for the workers.

use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::datasource::MemTable;
use datafusion::prelude::SessionContext;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast;
use parquet::arrow::ArrowWriter;
use pivotwell_catalog::Catalog;
use pivotwell_dialect::{parse, session_state, to_error};
use pivotwell_planner::query::TableSnapshot;
use pivotwell_protocol::Result;

use super::listing::Columns;
use super::{PinnedTable, Tables};
use crate::system::SYSTEM;

fn tester() -> pivotwell_catalog::Actor {
    pivotwell_protocol::Identity::trusted("tester").into()
}

pub struct Site {
    pub tables: Tables,
    /// Only `data` inside it is allowed.
    root: tempfile::TempDir,
}

impl Site {
    pub fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let catalog = Catalog::open(root.path().join("catalog.db")).unwrap();
        let mut base = session_state();
        let tester = pivotwell_protocol::Identity::trusted("tester");
        base.config_mut().set_extension(std::sync::Arc::new(tester));
        let tables = Tables::new(catalog, base, &[root.path().join("data")]).unwrap();
        Self { tables, root }
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        self.root.path().join(relative)
    }

    pub fn write(&self, relative: &str, columns: Vec<(&str, ArrayRef)>) -> RecordBatch {
        let (path, batch) = (self.path(relative), RecordBatch::try_from_iter(columns).unwrap());
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        let file = std::fs::File::create(path).unwrap();
        let mut writer = ArrowWriter::try_new(file, batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap();
        batch
    }

    /// `head` is the table's name, with its columns if they are declared.
    pub async fn create(&self, head: &str, relative: &str) -> Result<()> {
        let location = self.path(relative).display().to_string();
        self.define(&format!(
            "CREATE EXTERNAL TABLE {head} STORED AS PARQUET LOCATION '{location}'"
        ))
        .await
    }

    pub async fn define(&self, sql: &str) -> Result<()> {
        match parse(sql)?.remove(0) {
            Statement::Statement(statement) => match *statement {
                ast::Statement::AlterTable(alter) => self.tables.alter(&alter, &tester()).await,
                ast::Statement::Drop { names, if_exists, .. } => {
                    let directory = self.tables.catalog().directory()?;
                    let (who, name) =
                        (directory.principal(&tester())?, super::written_name(&names[0])?);
                    self.tables
                        .drop(vec![directory.place(&who, &name, false)?.to_string()], if_exists)
                        .await
                }
                other => panic!("{other} defines nothing"),
            },
            create => {
                self.tables
                    .create_external(self.tables.survey_external(create, &tester(), false).await?)
                    .await
            }
        }
    }

    /// Analyzes a table whose files hold `rows`.
    pub async fn analyze(&self, name: &str, rows: &RecordBatch) {
        let schema = Arc::clone(&self.tables.catalog().table(name).unwrap().definition.schema);
        let columns = rows.columns().iter().zip(schema.fields());
        let columns =
            columns.map(|(it, field)| arrow::compute::cast(it, field.data_type()).unwrap());
        let rows = RecordBatch::try_new(Arc::clone(&schema), columns.collect()).unwrap();
        let workers = SessionContext::new_with_state(session_state());
        let table = MemTable::try_new(schema, vec![vec![rows]]).unwrap();
        workers.register_table(name, Arc::new(table)).unwrap();
        let run = |sql: String| {
            let workers = &workers;
            async move { workers.sql(&sql).await.map_err(to_error)?.collect().await.map_err(to_error) }
        };
        let Statement::Statement(parsed) = parse(&format!("ANALYZE {name}")).unwrap().remove(0)
        else {
            panic!("ANALYZE is a standard statement")
        };
        let ast::Statement::Analyze(analyze) = *parsed else { panic!("{parsed} is not ANALYZE") };
        let tables = self.tables.to_analyze(&analyze, &tester()).unwrap();
        self.tables.analyze(tables, &[], run).await.unwrap();
    }

    /// The table as a query that starts now sees it.
    pub async fn pin(&self, name: &str) -> Result<Arc<PinnedTable>> {
        Ok(Arc::new(self.tables.pin_named(&[name.into()]).await?.remove(0)))
    }

    /// The files that a scan of all of the table reads.
    pub async fn files(&self, name: &str) -> Result<TableSnapshot> {
        Ok(self.pin(name).await?.select(&[&[]], Columns::Known).await?.remove(0).files)
    }

    /// The answer to a query that needs no worker, one line a row.
    pub async fn ask(&self, sql: &str) -> Vec<String> {
        let state = (*self.tables.0.base).clone();
        let database = state.catalog_list().catalog(pivotwell_dialect::CATALOG).unwrap();
        database.register_schema(SYSTEM, self.tables.schema_named(SYSTEM).unwrap()).unwrap();
        let answer = SessionContext::new_with_state(state).sql(sql).await.unwrap();
        let mut csv = arrow::csv::WriterBuilder::new().with_header(false).build(Vec::new());
        answer.collect().await.unwrap().iter().for_each(|batch| csv.write(batch).unwrap());
        String::from_utf8(csv.into_inner()).unwrap().lines().map(str::to_owned).collect()
    }
}
