//! The processes in which users' SQL is parsed, planned and, if it names no table, run.
//!
//! A library has hundreds of functions, and any of them may allocate without end, overflow its
//! stack, abort or never return. So the coordinator calls none of them. It lends each statement a
//! child process, which holds nothing that matters, and which is killed to end the statement.
//!
//! | What                      | Bounded by                                                       |
//! |---------------------------|------------------------------------------------------------------|
//! | One statement's memory    | The kernel: `RLIMIT_DATA`                                        |
//! | Its stack                 | The kernel: a guard page                                         |
//! | Its time                  | `SIGKILL`: from its session, or from the [`watchdog`]            |
//! | All statements' memory    | The watchdog, which ends the largest of the user who has most    |
//! | The number of processes   | A turn for each statement, of which one user can have an eighth  |
//! | Those that want a core    | The [`gate`], at which statements wait for one to come free      |
//!
//! A process serves one statement at a time, and is used again only if that left it small.

mod channel;
mod confinement;
mod gate;
mod process;
mod watchdog;

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Instant;

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, gettid};
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Error, Result};
use pivotwell_sql::tables::remote::Sent;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

pub use self::channel::{Channel, decode};
pub use self::confinement::{STACK_BYTES, confined};
use self::gate::{Admission, Gate, Need};
use self::process::Process;
pub use self::process::{Death, SANDBOX_COMMAND};

const MOST_PROCESSES: usize = 256;
const MOST_PROCESSES_A_USER: usize = 32;
/// Of the processes, so many are kept for users who have no other.
const KEPT_FOR_NEWCOMERS: usize = 32;

pub struct Sandboxes {
    /// Of one statement.
    memory: Bytes,
    /// The last to have been used is the last in here, and the next to be used.
    idle: Mutex<Vec<(Process, Instant)>>,
    busy: Mutex<Vec<Arc<Occupant>>>,
    turns: Arc<Semaphore>,
    first_turns: Arc<Semaphore>,
    turns_by_user: Mutex<HashMap<String, Weak<Semaphore>>>,
    gate: Arc<Gate>,
}

/// A statement that has or wants a process, as those who may end it see it.
pub struct Occupant {
    user: String,
    state: Mutex<OccupantState>,
    /// Its planning is over, and with it the bound on its processor time.
    executes: AtomicBool,
    /// Cancelled once it has computed for so long that people should be able to see it.
    pub heavy: CancellationToken,
    /// Cancelled once it has been given a reason to end.
    pub ended: CancellationToken,
}

#[derive(Default)]
struct OccupantState {
    /// Set only while the process is this statement's, and so has not been waited for.
    process: Option<(Pid, Instant)>,
    /// The coordinator's thread that answers the process.
    thread: Option<Pid>,
    reason: Option<Error>,
    /// The watchdog's last look at its process.
    usage: Option<watchdog::Usage>,
}

/// The right to have one process.
pub struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
    _admission: Admission,
}

/// A process, for one statement. Dropping it kills the process.
pub struct Lease {
    sandboxes: Arc<Sandboxes>,
    occupant: Arc<Occupant>,
    process: Option<Process>,
}

impl Sandboxes {
    /// The program must have the subcommand [`SANDBOX_COMMAND`].
    pub fn start(memory: Bytes) -> Result<Arc<Self>> {
        let (idle, busy, turns_by_user) = Default::default();
        let [turns, first_turns] = [MOST_PROCESSES - KEPT_FOR_NEWCOMERS, KEPT_FOR_NEWCOMERS]
            .map(|it| Arc::new(Semaphore::new(it)));
        let gate = Gate::new(|| std::thread::available_parallelism().map_or(1, usize::from));
        let sandboxes =
            Arc::new(Self { memory, idle, busy, turns, first_turns, turns_by_user, gate });
        sandboxes.idle.lock().push((Process::start(memory)?, Instant::now()));
        watchdog::start(Arc::downgrade(&sandboxes)).map(|()| sandboxes)
    }

    /// Waits behind the user's own statements, and only then behind everybody's.
    pub async fn turn(&self, user: &str) -> Result<Turn> {
        let own = self.turns_of(user).acquire_owned().await.map_err(Error::internal)?;
        let is_first = own.semaphore().available_permits() == MOST_PROCESSES_A_USER - 1;
        let shared = tokio::select! {
            biased;
            shared = self.turns.clone().acquire_owned() => shared,
            kept = self.first_turns.clone().acquire_owned(), if is_first => kept,
        };
        let permits = [own, shared.map_err(Error::internal)?];
        Ok(Turn { _admission: self.gate.pass(user, Need::Process).await?, _permits: permits })
    }

    /// For planning that needs no process, such as that of a cached plan. See [`Admission::spend_on`].
    pub async fn core(&self, user: &str) -> Result<Admission> {
        self.gate.pass(user, Need::Core).await
    }

    fn turns_of(&self, user: &str) -> Arc<Semaphore> {
        let mut all = self.turns_by_user.lock();
        all.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            all.retain(|_, turns| turns.strong_count() > 0);
            let turns = Arc::new(Semaphore::new(MOST_PROCESSES_A_USER));
            all.insert(user.into(), Arc::downgrade(&turns));
            turns
        })
    }

    /// It may wait for a process to start. Whoever has killed one may have killed the idle ones too, so
    /// a statement that tries again asks for a `fresh` one.
    pub fn lease(
        self: &Arc<Self>,
        occupant: &Arc<Occupant>,
        _: &Turn,
        fresh: bool,
    ) -> Result<Lease> {
        let idle = self.idle.lock().pop_if(|_| !fresh);
        let process = idle.map_or_else(|| Process::start(self.memory), |(it, _)| Ok(it))?;
        let mut state = occupant.state.lock();
        if let Some(reason) = state.reason.clone() {
            self.idle.lock().push((process, Instant::now()));
            return Err(reason);
        }
        (state.process, state.usage) = (Some((process.id(), Instant::now())), None);
        state.thread = Some(gettid());
        drop(state);
        self.busy.lock().push(occupant.clone());
        Ok(Lease { sandboxes: self.clone(), occupant: occupant.clone(), process: Some(process) })
    }
}

impl Occupant {
    pub fn new(user: &str) -> Arc<Self> {
        let (state, executes, heavy, ended) = Default::default();
        Arc::new(Self { user: user.into(), state, executes, heavy, ended })
    }

    /// Kills its process, if it has one, and lets it have no other. The first reason counts.
    pub fn end(&self, reason: impl FnOnce() -> Error) {
        let mut state = self.state.lock();
        state.reason.get_or_insert_with(reason);
        if let Some((process, _)) = state.process {
            let _ = kill(process, Signal::SIGKILL);
        }
        self.ended.cancel();
    }

    pub fn user(&self) -> &str {
        &self.user
    }

    pub fn reason(&self) -> Option<Error> {
        self.state.lock().reason.clone()
    }

    pub fn begin_executing(&self) {
        self.executes.store(true, Relaxed);
    }

    pub fn executes(&self) -> bool {
        self.executes.load(Relaxed)
    }
}

impl Lease {
    pub fn parts(&mut self) -> (Arc<Channel>, &mut Sent) {
        let process = self.process.as_mut().expect("a lease has its process until it is consumed");
        (process.channel.clone(), &mut process.sent)
    }

    /// For a process that has finished its statement, and waits for the next.
    pub fn give_back(mut self) {
        if let Some((process, true)) = self.vacate() {
            self.sandboxes.idle.lock().push((process, Instant::now()));
        }
    }

    /// For a process that has hung up.
    pub fn cause_of_death(mut self) -> Death {
        let (executing, memory) = (self.occupant.executes(), self.sandboxes.memory);
        let death = self.vacate().map(|(process, _)| process.cause_of_death(executing, memory));
        self.occupant.reason().map(Death::Own).or(death).unwrap_or(Death::FromOutside)
    }

    /// Also says whether the process is fit for another statement.
    fn vacate(&mut self) -> Option<(Process, bool)> {
        let process = self.process.take()?;
        self.sandboxes.busy.lock().retain(|it| !Arc::ptr_eq(it, &self.occupant));
        let mut state = self.occupant.state.lock();
        state.process = None;
        let is_fit = state.reason.is_none()
            && !self.occupant.heavy.is_cancelled()
            && (state.usage.is_none() || watchdog::is_small(process.id()));
        Some((process, is_fit))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.vacate();
    }
}
