//! Times our scan against DataFusion's, on one thread, over a folder of TPC-H's `lineitem`.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Instant;

use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::TryStreamExt;
use parquet::file::metadata::ParquetMetaDataReader;
use pivotwell_operators::scan::{Files, Scan, ScanExec, Source};
use pivotwell_protocol::{Bytes, File, FileRows};

const PRICES: &str = "l_orderkey, l_partkey, l_suppkey, l_quantity, l_extendedprice, l_discount";
const CASES: &[(&str, &str)] = &[
    (
        "l_returnflag, l_linestatus, l_quantity, l_extendedprice, l_discount, l_tax",
        "l_shipdate <= '1998-09-02'",
    ),
    (PRICES, "l_shipdate > '1995-03-15'"),
    (PRICES, "l_shipdate >= '1995-01-01' AND l_shipdate < '1996-01-01'"),
    (
        "l_extendedprice, l_discount",
        "l_shipdate >= '1994-01-01' AND l_shipdate < '1995-01-01' AND l_discount >= 0.05 AND l_discount <= 0.07 AND l_quantity < 24",
    ),
    (PRICES, "l_shipmode IN ('AIR', 'AIR REG') AND l_shipinstruct = 'DELIVER IN PERSON'"),
    (PRICES, "l_partkey < 2000"),
    ("*", "l_partkey = 77"),
];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let folder = std::env::args().nth(1).expect("a folder of lineitem files");
    let files = Arc::new(Files::new(vec![folder.clone().into()], 1 << 30));
    let mut pieces = Vec::new();
    for entry in std::fs::read_dir(&folder)? {
        let (path, found) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        let footer = ParquetMetaDataReader::new().parse_and_finish(&std::fs::File::open(&path)?)?;
        let modified_ns = found.mtime() * 1_000_000_000 + found.mtime_nsec();
        let file =
            File { location: path.display().to_string(), size: Bytes(found.len()), modified_ns };
        pieces.push(FileRows {
            file: file.into(),
            rows: 0..footer.file_metadata().num_rows() as u64,
        });
    }
    println!("rows\tfilter after\tpushdown\tours (best of 5, ms)");
    for (columns, condition) in CASES {
        let mut plans = Vec::new();
        let sql = format!("SELECT {columns} FROM lineitem WHERE {condition}");
        for pushdown in [false, true] {
            let mut config = SessionConfig::new().with_target_partitions(1);
            config.options_mut().execution.parquet.pushdown_filters = pushdown;
            config.options_mut().sql_parser.parse_float_as_decimal = true;
            let context = SessionContext::new_with_config(config);
            context.register_parquet("lineitem", &folder, Default::default()).await?;
            plans.push((context.sql(&sql).await?, context));
        }
        let mut best = [u128::MAX; 3];
        let mut rows = Vec::new();
        for _ in 0..5 {
            for (which, best) in best.iter_mut().enumerate() {
                let (frame, context) = plans[which % 2].clone();
                let plan = match which {
                    2 => ours(&context, frame.into_optimized_plan()?, &files, &pieces)?,
                    _ => frame.create_physical_plan().await?,
                };
                let start = Instant::now();
                let batches = execute_stream(plan, context.task_ctx())?;
                rows.push(
                    batches.try_fold(0, async |sum, batch| Ok(sum + batch.num_rows())).await?,
                );
                *best = start.elapsed().as_millis().min(*best);
            }
        }
        assert!(rows.iter().all(|count| *count == rows[0]));
        println!("{}\t{}\t{}\t{}\t{condition}", rows[0], best[0], best[1], best[2]);
    }
    Ok(())
}

fn ours(
    context: &SessionContext,
    mut plan: LogicalPlan,
    files: &Arc<Files>,
    pieces: &[FileRows],
) -> Result<Arc<dyn ExecutionPlan>> {
    let wanted = plan.schema().clone();
    while !matches!(plan, LogicalPlan::Filter(_)) {
        plan = plan.inputs()[0].clone();
    }
    let LogicalPlan::Filter(filter) = plan else { unreachable!() };
    let fields: Arc<Schema> = filter.input.schema().inner().clone();
    let filters = split_conjunction(&filter.predicate).into_iter();
    let filters = filters.map(|it| context.create_physical_expr(it.clone(), filter.input.schema()));
    let names = fields.fields().iter().map(|field| field.name().clone()).collect();
    Ok(Arc::new(ScanExec::try_new(Scan {
        source: Source::Parquet { files: files.clone(), names },
        pieces: pieces.to_vec(),
        filters: filters.collect::<Result<_>>()?,
        runtime_filters: Vec::new(),
        output: wanted
            .fields()
            .iter()
            .map(|it| fields.index_of(it.name()))
            .collect::<Result<_, _>>()?,
        fields,
    })?))
}
