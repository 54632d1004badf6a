//! One stand-in's end of the control stream.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use pivotwell_protocol::{
    AttemptId, AttemptUsage, ExchangeId, Failure, Finished, Heartbeat, Hello, Layout, Manifest,
    Order, Pace, Piece, QueryId, Report, StageId, StepPositions, StepUsage, Task, Usage,
};
use pivotwell_transport::control::{self, Allegiance};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::fleet::Fleet;
use crate::pretence::{PretendedQuery, part_of};

/// A shorter task is answered at once, since a real worker would give it the next turn.
const SHORT_TASK: Duration = Duration::from_millis(1);
/// As on a real worker.
const TIME_BETWEEN_USAGES: Duration = Duration::from_millis(200);

type AttemptKey = (QueryId, AttemptId);

struct PretendedAttempt {
    stage: StageId,
    steps: usize,
    finished: Finished,
    /// How long it waits.
    takes: Duration,
    due: Duration,
    rows_scanned: u64,
    rows_local: u64,
    /// `None` while it waits for a slot.
    began: Option<Instant>,
}

struct OpenQuery {
    pretended: Arc<PretendedQuery>,
    manifests: HashMap<ExchangeId, Arc<Manifest>>,
}

struct StandIn {
    fleet: Arc<Fleet>,
    hello: Hello,
    pace: Pace,
    beats: u64,
    reports: UnboundedSender<Report>,
    queries: HashMap<QueryId, OpenQuery>,
    usage_told: Instant,
    attempts: BTreeMap<AttemptKey, PretendedAttempt>,
}

/// Works for `coordinator` until its stream ends.
pub async fn serve(
    coordinator: &str,
    hello: Hello,
    fleet: Arc<Fleet>,
    peers: pivotwell_transport::flight::Client,
) -> Result<()> {
    let (reports, outgoing) = unbounded_channel();
    let outgoing = UnboundedReceiverStream::new(outgoing);
    let (_, mut orders) =
        control::join(coordinator, hello.clone(), &Allegiance::default(), outgoing, peers, || {
            false
        })
        .await?;
    let (pace, beats, queries, attempts) = Default::default();
    let mut worker = StandIn {
        fleet,
        hello,
        pace,
        beats,
        reports,
        queries,
        usage_told: Instant::now(),
        attempts,
    };
    let mut next_beat = Instant::now();
    loop {
        let ends = worker.attempts.values().filter_map(PretendedAttempt::end);
        tokio::select! {
            order = orders.next() => worker.obey(order.context("the stream ended")??)?,
            () = sleep_until(ends.fold(next_beat, Instant::min)) => {}
        }
        worker.end_and_begin_attempts();
        if next_beat <= Instant::now() {
            // Stand-ins join in the same moment, and real workers do not beat in step.
            next_beat = Instant::now() + worker.pace.beat.mul_f64(rand::random_range(0.8..1.2));
            worker.beat();
        }
    }
}

impl PretendedAttempt {
    fn end(&self) -> Option<Instant> {
        Some(self.began? + self.takes)
    }

    /// As large as a real one. Only the last report of an attempt has its time.
    fn usage(&self, id: AttemptId, busy: Duration) -> (AttemptId, StageId, AttemptUsage) {
        let each = busy / self.steps as u32;
        let mut steps = vec![StepUsage { time: each, cpu: each, ..Default::default() }; self.steps];
        steps[self.steps - 2].output = self.finished.outputs[0].size;
        (id, self.stage, AttemptUsage { steps, busy, ..AttemptUsage::default() })
    }
}

impl StandIn {
    fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Open { term, program, .. } => {
                let (pretended, manifests) =
                    (self.fleet.open(term.query, &program)?, HashMap::new());
                self.queries.insert(term.query, OpenQuery { pretended, manifests });
            }
            Order::Seal { query, manifest, .. } => {
                if let Some(query) = self.queries.get_mut(&query) {
                    query.manifests.insert(manifest.exchange, manifest);
                }
            }
            Order::Run(task) => self.take(&task)?,
            Order::Cancel { query, attempt } => self.cancel(|key| key == (query, attempt)),
            Order::Close { query } | Order::Leave { query } => {
                self.queries.remove(&query);
                self.cancel(|key| key.0 == query);
            }
            Order::Pace(pace) => self.pace = pace,
            _ => {}
        }
        Ok(())
    }

    fn take(&mut self, task: &Task) -> Result<()> {
        let OpenQuery { pretended, manifests } =
            self.queries.get(&task.query).context("a task of no query")?;
        let mut finished = match pretended.pretend(task, manifests)? {
            Ok(finished) => finished,
            Err(failure) => {
                self.fail((task.query, task.attempt), failure);
                return Ok(());
            }
        };
        if task.fragment.sink.layout == Layout::Result && finished.counts.written.0 > 0 {
            self.fleet.make_up_result(
                task,
                self.hello.disk.id,
                &pretended.program,
                &mut finished,
            )?;
        }
        let (mut rows_scanned, mut rows_local) = (0, 0);
        for piece in &task.slice.pieces {
            let Piece::Rows(piece) = piece else { continue };
            let mut holders = piece.file.stored.iter().flat_map(|stored| &stored.holders);
            let rows = piece.rows.end - piece.rows.start;
            rows_scanned += rows;
            rows_local += rows * u64::from(holders.any(|it| it.disk == self.hello.disk.id));
        }
        let takes = finished.counts.busy.mul_f64(self.fleet.pace());
        let attempt = PretendedAttempt {
            stage: task.stage,
            steps: StepPositions::of(&task.fragment).start + 1,
            began: (takes < SHORT_TASK).then(|| Instant::now() - SHORT_TASK),
            finished,
            takes,
            due: task.due,
            rows_scanned,
            rows_local,
        };
        self.attempts.insert((task.query, task.attempt), attempt);
        Ok(())
    }

    fn cancel(&mut self, is_meant: impl Fn(AttemptKey) -> bool) {
        let meant = Vec::from_iter(self.attempts.extract_if(.., |&key, _| is_meant(key)));
        meant.into_iter().for_each(|(key, _)| self.fail(key, Failure::Cancelled));
    }

    fn fail(&self, (query, attempt): AttemptKey, failure: Failure) {
        let (outcome, usage) = (Err(failure), Box::default());
        let _ = self.reports.send(Report::Ended { query, attempt, outcome, usage });
    }

    fn end_and_begin_attempts(&mut self) {
        let (now, totals) = (Instant::now(), &self.fleet.totals);
        let ended = self.attempts.extract_if(.., |_, it| it.end().is_some_and(|end| end <= now));
        for ((query, attempt), ended) in ended {
            let busy = ended.finished.counts.busy;
            totals.tasks.fetch_add(1, Relaxed);
            totals.busy_microseconds.fetch_add(busy.as_micros() as u64, Relaxed);
            totals.rows_scanned.fetch_add(ended.rows_scanned, Relaxed);
            totals.rows_local.fetch_add(ended.rows_local, Relaxed);
            let usage =
                Box::new(Usage { attempts: vec![ended.usage(attempt, busy)], ..Usage::default() });
            let _ = self.reports.send(Report::Ended {
                query,
                attempt,
                outcome: Ok(ended.finished),
                usage,
            });
        }
        let running = self.attempts.values().filter(|it| it.began.is_some()).count();
        let mut waiting =
            Vec::from_iter(self.attempts.values_mut().filter(|it| it.began.is_none()));
        waiting.sort_by_key(|it| it.due);
        waiting
            .into_iter()
            .take((self.hello.slots as usize).saturating_sub(running))
            .for_each(|it| it.began = Some(now));
    }

    fn beat(&mut self) {
        self.beats += 1;
        let count = self.attempts.len();
        let tells_usage =
            self.usage_told.elapsed() >= TIME_BETWEEN_USAGES || self.pace.has_turns_for(count);
        if tells_usage {
            self.usage_told = Instant::now();
        }
        let (mut running, mut usage) = (Vec::new(), BTreeMap::<_, Usage>::new());
        for (&(query, id), attempt) in &self.attempts {
            if !self.pace.tells_of(self.beats, id, count) {
                continue;
            }
            let Some(began) = attempt.began else { continue };
            let all = &attempt.finished.counts;
            running.push((
                query,
                id,
                part_of(all, began.elapsed().div_duration_f64(attempt.takes)),
            ));
            if tells_usage {
                usage.entry(query).or_default().attempts.push(attempt.usage(id, Duration::ZERO));
            }
        }
        let heartbeat =
            Heartbeat { running, usage: usage.into_iter().collect(), ..Heartbeat::default() };
        let _ = self.reports.send(Report::Heartbeat(heartbeat));
    }
}
