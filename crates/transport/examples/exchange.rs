//! Measures the exchange alone: `cargo run --release --example exchange`.
//!
//! It prints milliseconds of CPU time, of the whole process, for each 100 MB of rows: the best run
//! in 0.6 s. A remote read crosses loopback, so it counts both the holder and the reader.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use datafusion::execution::memory_pool::UnboundedMemoryPool;
use futures::TryStreamExt;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use pivotwell_exchange::{ExchangeReader, OutputStore, Request, compact_bytes};
use pivotwell_protocol::{
    AttemptId, Blocks, BucketRange, Bytes, ColumnId, ExchangeId, Layout, Manifest, OutputLocation,
    PREFIXES, QueryId, Selection, Sink, SortKey,
};
use pivotwell_transport::{flight, socket};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// As in the program, large buffers are kept for reuse.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 21] = b"oversize_threshold:0\0";

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const BYTES: usize = 100_000_000;
const TIME_FOR_EACH_FIGURE: Duration = Duration::from_millis(600);
const QUERY: QueryId = QueryId(1);
const EXCHANGE: ExchangeId = ExchangeId(1);
const KEY: ColumnId = ColumnId(0);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Data {
    /// A key, a quantity, a price and a time.
    Ints,
    /// The same, but one key has half the rows.
    Skewed,
    /// A key, a status, a reference of 18 bytes and a comment of about 45.
    Strings,
}

fn batch(data: Data, random: &mut ChaCha8Rng) -> Result<RecordBatch> {
    const WORDS: [&str; 6] = ["late", "customs", "ok", "damaged", "pallet", "rerouted"];
    let rows = || 0..8192;
    let mut ints =
        |below: i64| Int64Array::from_iter_values(rows().map(|_| random.random_range(0..below)));
    let keys =
        ints(100_000_000).unary(|key| if data == Data::Skewed { key % 2 * key } else { key });
    let mut columns: Vec<ArrayRef> = vec![Arc::new(keys as Int64Array)];
    if data == Data::Strings {
        let mut word = || WORDS[random.random_range(0..WORDS.len())];
        let status = StringViewArray::from_iter_values(rows().map(|_| word()));
        let comments = rows().map(|_| [(); 7].map(|()| word()).join(" "));
        let comments = StringViewArray::from_iter_values(comments);
        let references = rows().map(|_| format!("SHP-{:014}", random.random::<u32>()));
        let references = StringViewArray::from_iter_values(references);
        columns.extend([status, references, comments].map(|array| Arc::new(array) as ArrayRef));
    } else {
        columns.extend([50, 10_000_000, 1 << 45].map(|below| Arc::new(ints(below)) as ArrayRef));
    }
    let columns = (0..).zip(columns).map(|(id, array)| (ColumnId(id).to_string(), array, true));
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}

async fn cpu_ms(mut work: impl AsyncFnMut() -> Result<()>) -> Result<f64> {
    let now = || -> Result<f64> {
        let usage = getrusage(UsageWho::RUSAGE_SELF)?;
        Ok((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1000.0)
    };
    let (mut best, began) = (f64::MAX, Instant::now());
    while began.elapsed() < TIME_FOR_EACH_FIGURE {
        let start = now()?;
        work().await?;
        best = best.min(now()? - start);
    }
    Ok(best)
}

/// One store, with a reader beside it and a reader across loopback.
struct Bench {
    store: OutputStore,
    manifest: Arc<Manifest>,
    local: ExchangeReader,
    remote: ExchangeReader,
    _dir: tempfile::TempDir,
}

impl Bench {
    async fn new(memory: Bytes) -> Result<Self> {
        let dir = tempfile::TempDir::new()?;
        let store = OutputStore::new(dir.path(), Arc::new(UnboundedMemoryPool::default()), memory)?;
        let listener = socket::listen("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        tokio::spawn(flight::serve(listener, store.clone(), 1));
        let client = Arc::new(flight::Client::new(tokio::runtime::Handle::current()));
        let local = ExchangeReader::new(store.clone(), &address, client.clone());
        let remote = ExchangeReader::new(store.clone(), "elsewhere", client);
        let manifest =
            Manifest { exchange: EXCHANGE, holders: vec![address], outputs: vec![], only: None };
        Ok(Self { store, manifest: Arc::new(manifest), local, remote, _dir: dir })
    }

    fn write(
        &mut self,
        batches: &[RecordBatch],
        layout: Layout,
        sketch: &[ColumnId],
        readers: u32,
    ) -> Result<()> {
        self.store.discard_query(QUERY);
        let columns = (0..4).map(ColumnId).collect();
        let sink = Sink {
            exchange: EXCHANGE,
            columns,
            layout,
            sketch: sketch.to_vec(),
            required: Vec::new(),
        };
        let mut writer =
            self.store.writer(QUERY, AttemptId(0), &sink, &batches[0].schema(), readers)?;
        batches.iter().try_for_each(|batch| writer.push(batch))?;
        let rows = writer.finish()?.size.rows;
        let output = OutputLocation { attempt: AttemptId(0), holder: 0, rows };
        Arc::make_mut(&mut self.manifest).outputs = vec![output];
        Ok(())
    }

    /// Reads every row, as `tasks` tasks would one after another.
    async fn read(&self, reader: &ExchangeReader, like: &RecordBatch, tasks: u32) -> Result<()> {
        let (width, mut rows) = (PREFIXES / tasks, 0);
        for first in (0..PREFIXES).step_by(width as usize) {
            let selection = Selection::Buckets(BucketRange { prefixes: first..first + width });
            let blocks = [Blocks { exchange: EXCHANGE, outputs: 0..1, selection }];
            let manifest = |_| Some(Arc::clone(&self.manifest));
            let mut batches =
                reader.read(QUERY, &blocks, like.schema(), manifest, Arc::default())?.stream();
            while let Some(batch) = batches.try_next().await? {
                rows += batch.num_rows() as u64;
            }
        }
        assert_eq!(rows, self.manifest.outputs[0].rows.0);
        Ok(())
    }
}

fn hashed() -> Layout {
    Layout::Hashed(vec![KEY])
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut cases = Vec::new();
    for (place, memory) in [("memory", Bytes::mib(1024)), ("disk", Bytes(0))] {
        for data in [Data::Ints, Data::Skewed, Data::Strings] {
            let count = BYTES / compact_bytes(&batch(data, &mut random)?);
            let batches =
                (0..count).map(|_| batch(data, &mut random)).collect::<Result<Vec<_>>>()?;
            cases.push((format!("{data:?}, {place}"), batches, Bench::new(memory).await?));
        }
    }

    println!("| Write | Sorted | Hashed | Hashed and sketched |\n|---|---|---|---|");
    let sorted =
        Layout::Sorted(vec![SortKey { column: KEY, descending: false, nulls_first: false }]);
    for (name, batches, bench) in &mut cases {
        print!("| {name} |");
        for (layout, sketch) in [(sorted.clone(), &[][..]), (hashed(), &[]), (hashed(), &[KEY])] {
            print!(
                " {:.0} |",
                cpu_ms(async || bench.write(batches, layout.clone(), sketch, 1)).await?
            );
        }
        println!();
    }

    println!(
        "\n| Read | Local, 16 tasks | Remote, 16 | 256 | 4,096 | MB sent |\n|---|---|---|---|---|---|"
    );
    for (name, batches, bench) in &cases {
        print!("| {name} |");
        let Bench { local, remote, .. } = bench;
        for (reader, tasks) in [(local, 16), (remote, 16), (remote, 256), (remote, 4096)] {
            print!(
                " {:.0} |",
                cpu_ms(async || bench.read(reader, &batches[0], tasks).await).await?
            );
        }
        let OutputLocation { attempt, rows, .. } = bench.manifest.outputs[0];
        let frames = bench.store.reply(Request::whole("", QUERY, attempt, EXCHANGE, rows));
        println!(" {} |", frames.map(|frame| frame.stored_bytes()).sum::<usize>() / 1_000_000);
    }

    println!("\nWritten and read locally, laid out for one reader and for all of them:\n");
    println!("| Readers | 512 | 1,024 | 2,048 | 4,096 | 16,384 |\n|---|---|---|---|---|---|");
    for (name, batches, bench) in cases.iter_mut().filter(|it| !it.0.starts_with("Skewed")) {
        print!("| {name} |");
        for tasks in [512, 1024, 2048, 4096, 16_384] {
            for expected in [1, tasks] {
                let write = cpu_ms(async || bench.write(batches, hashed(), &[], expected)).await?;
                let read =
                    cpu_ms(async || bench.read(&bench.local, &batches[0], tasks).await).await?;
                print!(" {write:.0}+{read:.0}");
            }
            print!(" |");
        }
        println!();
    }

    let (mut bench, tiny) = (Bench::new(Bytes::mib(1)).await?, batch(Data::Strings, &mut random)?);
    let mut micros = Vec::new();
    for _ in 0..1001 {
        let start = Instant::now();
        bench.write(&[tiny.slice(0, 50)], hashed(), &[KEY], 1)?;
        bench.read(&bench.remote, &tiny, 1).await?;
        micros.push(start.elapsed().as_micros());
    }
    println!(
        "\n50 rows, written and read remotely: {} µs (median)",
        micros.select_nth_unstable(500).1
    );
    Ok(())
}
