//! Looks at the sandboxes from outside, for the bounds that no one of them can keep by itself. A
//! statement that ends within a round is never looked at.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use itertools::Itertools;
use nix::libc;
use nix::unistd::Pid;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};

use super::gate::Census;
use super::process::{Process, out_of_memory, too_complex};
use super::{MOST_PROCESSES, MOST_PROCESSES_A_USER, Occupant, Sandboxes};

const ROUND: Duration = Duration::from_millis(20);
/// These three are of processor time, so that a busy machine or a slow listing costs nothing.
const LONGEST_PLANNING: Duration = Duration::from_secs(10);
const HEAVY_AFTER: Duration = Duration::from_millis(500);
const LINGERS_AFTER: Duration = Duration::from_millis(100);
const HEAVY_NICENESS: i32 = 10;
/// All statements together may have as much memory as this many of them.
const FULL_STATEMENTS: u64 = 2;
/// A user's long queries leave some of that user's turns free, for the statement that ends them.
const MOST_LONG_QUERIES: usize = MOST_PROCESSES_A_USER * 3 / 4;
/// So do those of all users.
const MOST_LONG_QUERIES_IN_ALL: usize = MOST_PROCESSES * 3 / 4;
const LONG_AFTER: Duration = Duration::from_secs(5);
/// A process with more than this is not used again. Less does not count toward the sum.
const SMALL: Bytes = Bytes::mib(64);
const IDLE_KEPT: usize = 2;
const LONGEST_IDLENESS: Duration = Duration::from_secs(30);
/// The unit of times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub struct Usage {
    /// The processor time that the process and its coordinator's thread had used at the first look.
    times_before: [Duration; 2],
    /// Neither of the two wants a core, or they have had one for long.
    lingers: bool,
    memory: Bytes,
    age: Duration,
}

pub fn start(sandboxes: Weak<Sandboxes>) -> Result<()> {
    let watch = move || {
        while let Some(sandboxes) = sandboxes.upgrade() {
            let busy = sandboxes.busy.lock().clone();
            let seen = busy.iter().filter_map(|it| Some((it, look_at(it)?))).collect_vec();
            share_memory(&seen, Bytes(sandboxes.memory.0.saturating_mul(FULL_STATEMENTS)));
            limit_long_queries(&seen);
            let processes = sandboxes.idle.lock().len() + sandboxes.busy.lock().len();
            let lingering = seen.iter().filter(|(_, usage)| usage.lingers).count();
            let has_use_for_more = sandboxes.gate.observe(Census { processes, lingering });
            tend_idle(&sandboxes, has_use_for_more);
            drop(sandboxes);
            std::thread::sleep(ROUND);
        }
    };
    let thread = std::thread::Builder::new().name("watchdog".into());
    thread.spawn(watch).map(drop).map_err(Error::internal)
}

pub fn is_small(process: Pid) -> bool {
    private_memory(process).is_some_and(|memory| memory <= SMALL)
}

fn look_at(occupant: &Occupant) -> Option<Usage> {
    let mut state = occupant.state.lock();
    let (process, since) = state.process.filter(|(_, since)| since.elapsed() > ROUND)?;
    let own = PathBuf::from(format!("/proc/self/task/{}", state.thread?));
    let times = [status(format!("/proc/{process}").as_ref())?.time, status(&own)?.time];
    let times_before = state.usage.map_or(times, |usage| usage.times_before);
    let [used, used_here] = [0, 1].map(|it| times[it].saturating_sub(times_before[it]));
    let is_runnable = |thread: PathBuf| status(&thread).is_some_and(|it| it.is_runnable);
    let lingers =
        used + used_here > LINGERS_AFTER || !threads(process).chain([own]).any(is_runnable);
    let (memory, age) = (private_memory(process)?, since.elapsed());
    let usage = *state.usage.insert(Usage { times_before, lingers, memory, age });
    let is_ended = state.reason.is_some();
    if used > HEAVY_AFTER && !occupant.heavy.is_cancelled() {
        lower_priority(process);
        occupant.heavy.cancel();
    }
    drop(state);
    if used > LONGEST_PLANNING && !occupant.executes() {
        occupant
            .end(|| too_complex(&format!("{} s of processor time", LONGEST_PLANNING.as_secs())));
    }
    (!is_ended).then_some(usage)
}

/// Ends the largest statement of the user who has the most.
fn share_memory(seen: &[(&Arc<Occupant>, Usage)], limit: Bytes) {
    let large = || seen.iter().filter(|(_, usage)| usage.memory > SMALL);
    if large().map(|(_, usage)| usage.memory).sum::<Bytes>() <= limit {
        return;
    }
    let by_user = large().map(|(it, usage)| (&it.user, usage.memory.0)).into_grouping_map().sum();
    let largest = large().max_by_key(|(it, usage)| (by_user[&it.user], usage.memory));
    if let Some((occupant, _)) = largest {
        let share = format!("its user's share of the {limit} that all statements have");
        occupant.end(|| out_of_memory(occupant.executes(), &share));
    }
}

/// Ends the newest of whoever has the most.
fn limit_long_queries(seen: &[(&Arc<Occupant>, Usage)]) {
    let long = seen.iter().filter(|(it, usage)| it.executes() && usage.age > LONG_AFTER);
    let by_user = long.into_group_map_by(|(it, _)| &it.user).into_values();
    let ranked = by_user.flat_map(|queries| {
        queries.into_iter().sorted_by_key(|(_, usage)| usage.age).rev().enumerate()
    });
    let ranked = ranked.sorted_by_key(|(own_before, (_, usage))| (*own_before, Reverse(usage.age)));
    for (before, (own_before, (occupant, _))) in ranked.enumerate() {
        if own_before >= MOST_LONG_QUERIES || before >= MOST_LONG_QUERIES_IN_ALL {
            occupant.end(|| {
                let message = "too many long queries without tables";
                let detail = format!(
                    "A user may have {MOST_LONG_QUERIES}, running or unread, and all users \
                     {MOST_LONG_QUERIES_IN_ALL}."
                );
                Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message).with_detail(detail)
            });
        }
    }
}

/// Keeps one process ready, so that a statement seldom waits for one to start.
fn tend_idle(sandboxes: &Sandboxes, has_use_for_more: bool) {
    let mut idle = sandboxes.idle.lock();
    let is_stale = idle.len() > IDLE_KEPT && idle[0].1.elapsed() > LONGEST_IDLENESS;
    let (stale, is_empty) = (is_stale.then(|| idle.remove(0)), idle.is_empty());
    drop(idle);
    drop(stale);
    if is_empty
        && has_use_for_more
        && let Ok(process) = Process::start(sandboxes.memory)
    {
        sandboxes.idle.lock().insert(0, (process, Instant::now()));
    }
}

struct Status {
    is_runnable: bool,
    /// On a processor.
    time: Duration,
}

/// Of the process or thread that has this folder in `/proc`.
fn status(folder: &Path) -> Option<Status> {
    let status = std::fs::read_to_string(folder.join("stat")).ok()?;
    let mut fields = status.rsplit_once(')')?.1.split_whitespace();
    let is_runnable = fields.next()? == "R";
    let user_and_system = fields.skip(10).take(2).map(|ticks| ticks.parse::<u32>().ok());
    Some(Status { is_runnable, time: TICK * user_and_system.sum::<Option<u32>>()? })
}

/// Their folders in `/proc`.
fn threads(process: Pid) -> impl Iterator<Item = PathBuf> {
    let folders = std::fs::read_dir(format!("/proc/{process}/task"));
    folders.into_iter().flatten().flatten().map(|folder| folder.path())
}

/// Without the program's code, which all processes share.
fn private_memory(process: Pid) -> Option<Bytes> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(Bytes::kib(line.split_whitespace().next()?.parse().ok()?))
}

/// Linux keeps a priority for each thread.
fn lower_priority(process: Pid) {
    for thread in threads(process).filter_map(|it| it.file_name()?.to_str()?.parse().ok()) {
        // SAFETY: it takes only numbers.
        unsafe { libc::setpriority(libc::PRIO_PROCESS, thread, HEAVY_NICENESS) };
    }
}
