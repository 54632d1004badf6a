//! What the shell says on stderr while a statement runs: a bar, and a line for each pivot.
//!
//! It asks on a task of its own, so it goes on while nobody reads the rows.

use std::io::IsTerminal;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use console::{Term, style, truncate_str};
use datafusion::arrow::array::RecordBatch;
use indicatif::{HumanCount, ProgressBar, ProgressDrawTarget, ProgressStyle};
use pivotwell_protocol::forecast::Forecast;
use pivotwell_protocol::{Adaptation, Error, PivotKind, QueryId};
use pivotwell_server::flight::contract::{PROGRESS, Progress};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::harmless;
use super::link::Link;

const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// Work that is shorter has no bar.
const LONG: Duration = Duration::from_millis(300);
const TIME_FOR_LAST_LOOK: Duration = Duration::from_secs(1);
const BAR: &str = "{prefix}{spinner:.cyan} {bar:30.cyan/dim} {elapsed:>3}  {msg}";
/// The bar before its message, and room after it for the terminal's echo of Ctrl-C.
const BAR_COLUMNS: usize = 42;
const BAR_STEPS: u64 = 1000;
/// With more seconds left, a line above the bar says so, and why.
const WORTH_A_FORECAST: f64 = 1.0;

/// Tells only of warnings if it is not wanted.
pub struct Reporter(Option<Watching>, watch::Receiver<Option<Link>>);

struct Watching {
    bar: ProgressBar,
    rows: Arc<AtomicU64>,
    ended: CancellationToken,
    task: AbortOnDropHandle<()>,
}

impl Reporter {
    pub fn start(wanted: bool, links: watch::Receiver<Option<Link>>) -> Self {
        let watching = wanted.then(|| {
            let look = ProgressStyle::with_template(BAR).map(|it| it.progress_chars("━╸─"));
            let bar =
                ProgressBar::hidden().with_style(look.unwrap_or(ProgressStyle::default_bar()));
            let (rows, ended) = (Arc::<AtomicU64>::default(), CancellationToken::new());
            let task = tokio::spawn(watch(links.clone(), bar.clone(), rows.clone(), ended.clone()));
            Watching { bar, rows, ended, task: AbortOnDropHandle::new(task) }
        });
        Self(watching, links)
    }

    pub fn say(&self, line: &str) {
        self.0.iter().for_each(|it| say(&it.bar, line));
    }

    /// Keeps the bar out of the way of `write`.
    pub fn beside_rows<T>(&self, batch: &RecordBatch, write: impl FnOnce() -> T) -> T {
        let Some(Watching { bar, rows, .. }) = &self.0 else { return write() };
        rows.fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
        if std::io::stdout().is_terminal() { bar.suspend(write) } else { write() }
    }

    /// Tells of the last pivots, and takes the bar away.
    pub async fn finish(self) {
        if let Some(Watching { bar, ended, task, .. }) = self.0 {
            ended.cancel();
            let _ = tokio::time::timeout(TIME_FOR_LAST_LOOK, task).await;
            bar.finish_and_clear();
        } else if let Ok(progress) = tokio::time::timeout(TIME_FOR_LAST_LOOK, look(&self.1)).await {
            warn(&ProgressBar::hidden(), &progress);
        }
    }
}

async fn look(links: &watch::Receiver<Option<Link>>) -> Progress {
    let link = links.borrow().clone();
    let reply =
        async { serde_json::from_slice(&link?.act(PROGRESS, Default::default()).await.ok()?).ok() };
    reply.await.unwrap_or_default()
}

fn warn(bar: &ProgressBar, progress: &Progress) {
    for Error { message, hint, .. } in &progress.warnings {
        say(bar, &format!("WARNING: {message}"));
        hint.iter().for_each(|hint| say(bar, &format!("HINT: {hint}")));
    }
}

async fn watch(
    links: watch::Receiver<Option<Link>>,
    bar: ProgressBar,
    rows: Arc<AtomicU64>,
    ended: CancellationToken,
) {
    let (began, mut told, mut parked) = (Instant::now(), (None::<QueryId>, 0), None);
    loop {
        let is_last = ended.run_until_cancelled(tokio::time::sleep(TIME_BETWEEN_LOOKS)).await;
        let progress = look(&links).await;
        if progress.query.is_some() {
            let seen = if told.0 == progress.query { told.1 } else { 0 };
            progress.pivots.iter().skip(seen).for_each(|pivot| say(&bar, &line(pivot)));
            told = (progress.query, progress.pivots.len());
            if std::mem::replace(&mut parked, progress.parked.clone()) != parked
                && let Some(Error { message, detail, hint, .. }) = &parked
            {
                [message].into_iter().chain(detail).chain(hint).for_each(|it| say(&bar, it));
            }
        }
        warn(&bar, &progress);
        if is_last.is_none() {
            return;
        }
        if let Some(forecast) = &progress.forecast {
            bar.set_length(BAR_STEPS);
            bar.set_position((forecast.progress * BAR_STEPS as f64) as u64);
        }
        let room = usize::from(Term::stderr().size().1).saturating_sub(BAR_COLUMNS);
        let message = message(&progress, rows.load(Ordering::Relaxed));
        bar.set_message(truncate_str(&harmless(&message), room, "…").into_owned());
        let forecast = progress.forecast.as_ref().filter(|_| parked.is_none());
        bar.set_prefix(forecast.and_then(outlook).map(|it| it + "\n").unwrap_or_default());
        if began.elapsed() > LONG && bar.is_hidden() {
            bar.set_draw_target(ProgressDrawTarget::stderr());
        }
        bar.tick();
    }
}

fn say(bar: &ProgressBar, line: &str) {
    let line = style(harmless(line)).yellow().for_stderr().to_string();
    // The answer is still wanted if nobody reads this.
    let _ = bar.suspend(|| wipe_echo().and_then(|()| Term::stderr().write_line(&line)));
}

/// Of the keys that were pressed meanwhile.
fn wipe_echo() -> std::io::Result<()> {
    if Term::stderr().is_term() { Term::stderr().clear_line() } else { Ok(()) }
}

fn line(Adaptation { version, kind, reason, .. }: &Adaptation) -> String {
    match kind {
        PivotKind::Spill => format!("pivot in plan {}, {kind}: {reason}", version.0),
        _ => format!("pivot to plan {}, {kind}: {reason}", version.0),
    }
}

fn outlook(forecast: &Forecast) -> Option<String> {
    let time = forecast.time_left().filter(|_| forecast.seconds_left > Some(WORTH_A_FORECAST))?;
    let because = forecast.reason.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
    Some(harmless(&format!("{:.0}% done, {time}{because}", 100.0 * forecast.progress)))
}

fn message(progress: &Progress, rows: u64) -> String {
    let Progress { slices_done, slices_known, waiting_for, .. } = progress;
    let (done, known) = (HumanCount(*slices_done), HumanCount(*slices_known));
    let slices = (*slices_known > 0).then(|| format!("{done} of {known} slices"));
    let rows = (rows > 0).then(|| format!("{} rows", HumanCount(rows)));
    let waiting = waiting_for.as_ref().map(|what| format!("waiting for {what}"));
    [slices, rows, waiting].into_iter().flatten().collect::<Vec<_>>().join(", ")
}
