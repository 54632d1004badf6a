//! Times the join against DataFusion's on one thread, over batches in memory, and times the runtime
//! filter. Run it with `cargo bench -p pivotwell-operators --bench join [-- PART_OF_A_NAME]`.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::TaskContext;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_expr::expressions::col;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use futures::TryStreamExt;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use pivotwell_operators::join::{BuildSide, JoinExec};
use pivotwell_operators::runtime_filter::KeyFilter;
use pivotwell_protocol::{Build, ColumnId, Join, JoinId, JoinKey, JoinKind, Rows, Side};
use pivotwell_runtime::exec::Exec;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const PROBE_ROWS: u64 = 16_000_000;
const RUNS: usize = 3;

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Clone, Copy)]
enum Keys {
    /// Integers this far apart.
    Spaced(i64),
    Random,
    TwoIntegers,
    /// Digits, padded to this length.
    Text(usize),
}

/// Its name, kind and keys, its build rows, how many share a key, and one in how many probes hits.
struct Case(&'static str, JoinKind, Keys, u64, u64, u64);

const CASES: [Case; 15] = [
    Case("dense 10k", JoinKind::Inner, Keys::Spaced(1), 10_000, 1, 1),
    Case("dense 4M", JoinKind::Inner, Keys::Spaced(1), 4_000_000, 1, 1),
    Case("thinned 400k, 10% hit", JoinKind::Inner, Keys::Spaced(4), 400_000, 1, 10),
    Case("sparse 400k, 10% hit", JoinKind::Inner, Keys::Spaced(400), 400_000, 1, 10),
    Case("thinned 4M", JoinKind::Inner, Keys::Spaced(32), 4_000_000, 1, 1),
    Case("sparse 4M", JoinKind::Inner, Keys::Spaced(1000), 4_000_000, 1, 1),
    Case("random 10k, 10% hit", JoinKind::Inner, Keys::Random, 10_000, 1, 10),
    Case("random 4M", JoinKind::Inner, Keys::Random, 4_000_000, 1, 1),
    Case("two integers 4M", JoinKind::Inner, Keys::TwoIntegers, 4_000_000, 1, 1),
    Case("short text 100k", JoinKind::Inner, Keys::Text(8), 100_000, 1, 1),
    Case("long text 1M", JoinKind::Inner, Keys::Text(24), 1_000_000, 1, 1),
    Case("4 a key 4M", JoinKind::Inner, Keys::Spaced(1), 4_000_000, 4, 1),
    Case("outer 1M, 50% hit", JoinKind::Outer(Side::Probe), Keys::Spaced(1), 1_000_000, 1, 2),
    Case("probe semi, 4 a key", JoinKind::Semi(Side::Probe), Keys::Spaced(1), 4_000_000, 4, 2),
    Case("build anti, 4 a key", JoinKind::Anti(Side::Build), Keys::Spaced(1), 4_000_000, 4, 2),
];

fn scramble(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

impl Keys {
    fn columns(self, numbers: &[u64]) -> Vec<ArrayRef> {
        let integers = |value: &dyn Fn(u64) -> i64| -> ArrayRef {
            Arc::new(Int64Array::from_iter_values(numbers.iter().copied().map(value)))
        };
        match self {
            Self::Spaced(gap) => vec![integers(&|it| it as i64 * gap)],
            Self::Random => vec![integers(&|it| scramble(it) as i64)],
            Self::TwoIntegers => {
                vec![integers(&|it| it as i64 / 4), integers(&|it| (it * 7919 % 50_000) as i64)]
            }
            Self::Text(length) => {
                let texts = numbers.iter().map(|number| format!("{number:0length$}"));
                vec![Arc::new(StringViewArray::from_iter_values(texts))]
            }
        }
    }

    /// A payload in column `first_id`, and the keys after it.
    fn side(self, first_id: u32, numbers: impl Iterator<Item = u64>) -> Result<Plan> {
        let batch = |numbers: &[u64]| {
            let columns = Self::Spaced(1).columns(numbers).into_iter().chain(self.columns(numbers));
            let names = (first_id..).map(|id| ColumnId(id).to_string());
            RecordBatch::try_from_iter_with_nullable(names.zip(columns).map(|(n, c)| (n, c, true)))
        };
        let numbers: Vec<u64> = numbers.collect();
        let batches = numbers.chunks(8192).map(batch).collect::<Result<Vec<_>, _>>()?;
        let schema = batches[0].schema();
        Ok(MemorySourceConfig::try_new_exec(&[batches], schema, None)?)
    }
}

impl Case {
    fn sides(&self) -> Result<(Plan, Plan)> {
        let &Self(_, _, keys, rows, copies, rarity) = self;
        let distinct = rows / copies;
        let build = (0..rows).map(|row| row * 1_000_003 % distinct * rarity);
        let probe = (0..PROBE_ROWS).map(|row| scramble(row) % (distinct * rarity));
        Ok((keys.side(0, probe)?, keys.side(10, build)?))
    }

    fn ours(&self, probe: &Plan, build: &Plan) -> Result<Plan> {
        let key = |at| JoinKey {
            probe: ColumnId(at),
            build: ColumnId(10 + at),
            null_safe: false,
            by_bits: false,
        };
        let kind = self.1;
        let payloads = [(Side::Probe, ColumnId(0)), (Side::Build, ColumnId(10))].into_iter();
        let output = payloads.filter(|&(side, _)| kind.yields_pairs() || kind.preserves(side));
        let join = Join {
            id: JoinId(0),
            kind,
            keys: (1..probe.schema().fields().len() as u32).map(key).collect(),
            residual: vec![],
            algorithm: Default::default(),
            build: Build::default(),
            marks: None,
            measures: Vec::new(),
            output: output.map(|(_, column)| column).collect(),
        };
        let build = BuildSide::Own(build.clone());
        Ok(JoinExec::try_new(&join, probe.clone(), build, None, None)?.into_plan())
    }

    fn datafusion(&self, probe: &Plan, build: &Plan) -> Result<Plan> {
        let width = probe.schema().fields().len();
        let column = |plan: &Plan, at| col(plan.schema().field(at).name(), &plan.schema());
        let on = (1..width).map(|at| Ok((column(build, at)?, column(probe, at)?)));
        let (kind, output) = match self.1 {
            JoinKind::Inner => (JoinType::Inner, vec![width, 0]),
            JoinKind::Outer(_) => (JoinType::Right, vec![width, 0]),
            JoinKind::Semi(_) => (JoinType::RightSemi, vec![0]),
            _ => (JoinType::LeftAnti, vec![0]),
        };
        Ok(Arc::new(HashJoinExec::try_new(
            build.clone(),
            probe.clone(),
            on.collect::<Result<_>>()?,
            None,
            &kind,
            Some(output),
            PartitionMode::CollectLeft,
            NullEquality::NullEqualsNothing,
            false,
        )?))
    }
}

/// Processor time depends less than the clock does on what else the machine is running.
fn processor_micros() -> i64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process can ask about itself");
    (usage.user_time() + usage.system_time()).num_microseconds()
}

/// The rows of a plan, and its best time in milliseconds.
async fn time(plan: impl Fn() -> Result<Plan>, memory: usize) -> Result<(usize, i64)> {
    let (mut rows, mut best) = (0, i64::MAX);
    for _ in 0..RUNS {
        let runtime = RuntimeEnvBuilder::new().with_memory_limit(memory, 1.0).build_arc()?;
        let context = Arc::new(TaskContext::default().with_runtime(runtime));
        let (plan, start) = (plan()?, processor_micros());
        let count = |rows, batch: RecordBatch| async move { Ok(rows + batch.num_rows()) };
        rows = plan.execute(0, context)?.try_fold(0, count).await?;
        best = best.min(processor_micros() - start);
    }
    Ok((rows, best / 1000))
}

async fn time_filter(name: &str, keys: Keys, rows: u64) -> Result<()> {
    let side = keys.side(0, (0..rows).map(|row| row * 10))?.execute(0, Arc::default())?;
    let schema = Arc::new(side.schema().project(&[1])?);
    let side = side.and_then(|batch| async move { Ok(batch.project(&[1])?) });
    let side = datafusion::physical_plan::stream::RecordBatchStreamAdapter::new(schema, side);
    let filter = Arc::new(KeyFilter::build(Box::pin(side), Rows(rows)).await?);
    let probe = keys.side(0, (0..PROBE_ROWS).map(|row| scramble(row) % (rows * 10)))?;
    let predicate = filter.predicate(col("c1", &probe.schema())?);
    let batches: Vec<_> = probe.execute(0, Arc::default())?.try_collect().await?;
    let (mut passed, mut best) = (0, i64::MAX);
    for _ in 0..RUNS {
        let start = processor_micros();
        passed = 0;
        for batch in &batches {
            let passes = predicate.evaluate(batch)?.into_array(batch.num_rows())?;
            passed += arrow::array::AsArray::as_boolean(&passes).true_count();
        }
        best = best.min(processor_micros() - start);
    }
    let percent = passed as f64 * 100.0 / PROBE_ROWS as f64;
    println!("{name:24} {:5} ms   {percent:.2}% pass {filter:?}", best / 1000);
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let wanted = std::env::args().skip(1).find(|it| !it.starts_with('-')).unwrap_or_default();
    println!("{:24} {:>8} {:>11} {:>15}", "", "ours", "DataFusion", "ours in 32 MiB");
    for case in CASES.iter().filter(|case| case.0.contains(&wanted)) {
        let (probe, build) = case.sides()?;
        let (rows, ours) = time(|| case.ours(&probe, &build), 1 << 40).await?;
        let (their_rows, theirs) = time(|| case.datafusion(&probe, &build), 1 << 40).await?;
        let (tight_rows, tight) = time(|| case.ours(&probe, &build), 32 << 20).await?;
        assert_eq!((rows, tight_rows), (their_rows, their_rows), "{}", case.0);
        println!("{:24} {ours:5} ms {theirs:8} ms {tight:12} ms", case.0);
    }
    let filters = [
        ("filter dense 1M", Keys::Spaced(1), 1_000_000),
        ("filter random 10k", Keys::Random, 10_000),
        ("filter random 4M", Keys::Random, 4_000_000),
    ];
    for (name, keys, rows) in filters.into_iter().filter(|it| it.0.contains(&wanted)) {
        time_filter(name, keys, rows).await?;
    }
    Ok(())
}
