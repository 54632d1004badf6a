//! Times what the catalog and the listing add to a query.
//!
//! `cargo run --release --example catalog_cost`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int32Array, RecordBatch};
use datafusion::logical_expr::{DdlStatement, LogicalPlan};
use pivotwell_catalog::Catalog;
use pivotwell_dialect::{parse, plan, session_state};
use pivotwell_protocol::Totals;
use pivotwell_sql::tables::Tables;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let catalog = Catalog::open(folder.path().join("catalog.db"))?;
    let sql = "SELECT 1 ".repeat(60);
    time("a query's two history writes", 20_000, async || {
        catalog.end_query(catalog.begin_query("psql", "ada", &sql)?, &Totals::default(), None)
    })
    .await?;

    let tables = Tables::new(catalog, session_state(), &[folder.path().to_owned()])?;
    let row =
        RecordBatch::try_from_iter([("id", Arc::new(Int32Array::from(vec![1])) as ArrayRef)])?;
    for files in [4, 10_000] {
        let location = folder.path().join(format!("t{files}"));
        std::fs::create_dir(&location)?;
        for number in 0..files {
            let file = std::fs::File::create(location.join(format!("{number}.parquet")))?;
            let mut writer = parquet::arrow::ArrowWriter::try_new(file, row.schema(), None)?;
            writer.write(&row)?;
            writer.close()?;
        }
        let create = format!(
            "CREATE OR REPLACE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{}'",
            location.display()
        );
        let create = plan(&session_state(), parse(&create)?.remove(0)).await?;
        let LogicalPlan::Ddl(DdlStatement::CreateExternalTable(create)) = create else {
            return Err("the statement creates no table".into());
        };
        let creating = async || tables.create_external(&create).await;
        time(&format!("creating a table of {files} files"), 10, creating).await?;
        let query = parse("SELECT * FROM t")?.remove(0);
        let pinning = async || tables.state_for(&query).await.map(drop);
        time(&format!("pinning a table of {files} files"), 200, pinning).await?;
    }
    Ok(())
}

async fn time(
    what: &str,
    runs: usize,
    work: impl AsyncFn() -> pivotwell_protocol::Result<()>,
) -> pivotwell_protocol::Result<()> {
    let mut times = Vec::new();
    for _ in 0..runs {
        let started = Instant::now();
        work().await?;
        times.push(started.elapsed());
    }
    times.sort();
    let (median, p99) = (times[runs / 2], times[runs * 99 / 100]);
    let mean = times.iter().sum::<Duration>() / runs as u32;
    println!("{what}: median {median:.1?}, mean {mean:.1?}, p99 {p99:.1?}");
    Ok(())
}
