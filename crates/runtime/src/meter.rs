//! Measures which step of an attempt its time, processor time, memory and spill go to.
//!
//! An attempt runs on one thread at a time, and is in exactly one step at any moment. The wall clock
//! is read whenever that step changes, which is twice for each batch of each step. The processor's
//! clock costs a system call, so it is read only at both ends of a turn and at most once in
//! [`SETTLE_EVERY`] between them. What it has advanced by is divided among the steps by their wall time.
//!
//! Only the attempt's thread writes, and there is no lock, because that thread may be paused or lost
//! at any point while the heartbeat goes on reading.

mod memory;
mod stalls;

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use nix::libc;
use pivotwell_protocol::{AttemptUsage, Bytes, Rows, Size, Spent, StepUsage, TimeUse};

pub use self::memory::MemoryGauge;

const SETTLE_EVERY: Duration = Duration::from_micros(500);
const NO_STEP: usize = usize::MAX;

thread_local! {
    /// The bytes of files that this thread has decoded in its present turn.
    static SCANNED: Cell<u64> = const { Cell::new(0) };
    static GAVE_WAY: Cell<bool> = const { Cell::new(false) };
}

/// The processor time of the calling thread.
pub fn thread_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it only writes its result.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Counts bytes of a file, as they are stored, for the attempt that this thread is running.
pub fn note_scanned(bytes: u64) {
    SCANNED.set(SCANNED.get() + bytes);
}

/// The attempt ends its turn only to let others compute, so no step is waiting for anything.
pub(crate) fn note_giving_way() {
    GAVE_WAY.set(true);
}

/// Times are in nanoseconds, and moments are counted from `made`.
pub struct Meter {
    steps: Box<[Step]>,
    made: Instant,
    clocks: Clocks,
    current: AtomicUsize,
    /// The innermost step that had to wait in the last turn.
    waiting: AtomicUsize,
    switched_at: AtomicU64,
    /// When the processor's clock was last read, and what it showed.
    settled_at: AtomicU64,
    settled_cpu: AtomicU64,
    /// The attempt's count of spilled bytes, and how much of it the steps have been given.
    spilled: Arc<AtomicU64>,
    spilled_seen: AtomicU64,
    /// The memory of the broadcasts that it uses.
    broadcasts: AtomicU64,
    cpu_of_this_try: AtomicU64,
    /// These five are emptied by each report.
    busy: AtomicU64,
    on_disk: AtomicU64,
    without_core: AtomicU64,
    scanned: AtomicU64,
    restarted: AtomicU64,
}

/// The system's, except in tests.
struct Clocks {
    wall_since: fn(&Instant) -> Duration,
    processor: fn() -> Duration,
}

#[derive(Default)]
struct Step {
    /// Its wall time since the processor's clock was last read.
    unsettled: AtomicU64,
    /// These three are emptied by each report.
    time: AtomicU64,
    cpu: AtomicU64,
    spilled: AtomicU64,
    rows: AtomicU64,
    bytes: AtomicU64,
    held: AtomicU64,
    peak: AtomicU64,
}

/// Returns to the step before when it is dropped, also by unwinding.
pub struct InStep<'a>(&'a Meter, usize);

/// Settles when it is dropped, since the next turn may be on another thread.
struct InTurn<'a>(&'a Meter);

impl Meter {
    /// Work outside any other step is counted to the last one.
    pub fn new(last_step: usize, spilled: Arc<AtomicU64>) -> Self {
        Self {
            steps: (0..=last_step).map(|_| Step::default()).collect(),
            made: Instant::now(),
            clocks: Clocks { wall_since: Instant::elapsed, processor: thread_time },
            current: last_step.into(),
            waiting: NO_STEP.into(),
            switched_at: 0.into(),
            settled_at: 0.into(),
            settled_cpu: 0.into(),
            spilled,
            spilled_seen: 0.into(),
            broadcasts: 0.into(),
            cpu_of_this_try: 0.into(),
            busy: 0.into(),
            on_disk: 0.into(),
            without_core: 0.into(),
            scanned: 0.into(),
            restarted: 0.into(),
        }
    }

    /// Measures all of an attempt's `work`. Each poll is one turn.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(self.during(self.steps.len() - 1, work));
        std::future::poll_fn(|context| {
            let _turn = self.begin_turn();
            work.as_mut().poll(context)
        })
        .await
    }

    /// Counts `work` to `step`, except for what it does in other steps.
    pub async fn during<T>(&self, step: usize, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        std::future::poll_fn(|context| self.poll_in(step, || work.as_mut().poll(context))).await
    }

    pub fn poll_in<T>(&self, step: usize, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        let _step = self.enter(step);
        let polled = poll();
        if polled.is_pending() && self.waiting.load(Relaxed) == NO_STEP {
            self.waiting.store(step, Relaxed);
        }
        polled
    }

    /// The innermost step that had to wait in the last turn, unless the attempt only gave way.
    pub fn waiting_step(&self) -> Option<usize> {
        Some(self.waiting.load(Relaxed)).filter(|&step| step != NO_STEP)
    }

    pub fn enter(&self, step: usize) -> InStep<'_> {
        InStep(self, self.switch_to(step))
    }

    pub fn add_output(&self, step: usize, size: Size) {
        add(&self.steps[step].rows, size.rows.0);
        add(&self.steps[step].bytes, size.bytes.0);
    }

    /// The attempt starts again from its beginning, with its count of spilled bytes at zero.
    pub fn restart(&self) {
        self.settle(self.clock());
        self.restarted.fetch_add(self.cpu_of_this_try.swap(0, Relaxed), Relaxed);
        let outputs = self.steps.iter().flat_map(|step| [&step.rows, &step.bytes]);
        outputs.chain([&self.spilled_seen, &self.broadcasts]).for_each(|it| it.store(0, Relaxed));
    }

    /// What has been used since the last report. Any thread may ask.
    pub fn report(&self) -> AttemptUsage {
        let take = |count: &AtomicU64| count.swap(0, Relaxed);
        let steps = self.steps.iter().map(|step| StepUsage {
            time: Duration::from_nanos(take(&step.time)),
            cpu: Duration::from_nanos(take(&step.cpu)),
            spilled: Bytes(take(&step.spilled)),
            output: Size {
                rows: Rows(step.rows.load(Relaxed)),
                bytes: Bytes(step.bytes.load(Relaxed)),
            },
            memory_peak: Bytes(step.peak.load(Relaxed)),
        });
        let mut spent = Spent::of(TimeUse::Disk, Duration::from_nanos(take(&self.on_disk)));
        spent += Spent::of(TimeUse::Core, Duration::from_nanos(take(&self.without_core)));
        AttemptUsage {
            steps: steps.collect(),
            spent,
            busy: Duration::from_nanos(take(&self.busy)),
            scanned: Bytes(take(&self.scanned)),
            restarted: Duration::from_nanos(take(&self.restarted)),
            ..AttemptUsage::default()
        }
    }

    fn wall_now(&self) -> u64 {
        (self.clocks.wall_since)(&self.made).as_nanos() as u64
    }

    fn processor_now(&self) -> u64 {
        (self.clocks.processor)().as_nanos() as u64
    }

    fn begin_turn(&self) -> InTurn<'_> {
        let now = self.wall_now();
        if let Some(step) = self.steps.get(self.waiting.swap(NO_STEP, Relaxed)) {
            step.time.fetch_add(now.saturating_sub(self.switched_at.load(Relaxed)), Relaxed);
        }
        self.switched_at.store(now, Relaxed);
        self.settled_at.store(now, Relaxed);
        self.settled_cpu.store(self.processor_now(), Relaxed);
        SCANNED.set(0);
        GAVE_WAY.set(false);
        InTurn(self)
    }

    /// Returns the step that it was in.
    fn switch_to(&self, step: usize) -> usize {
        let before = self.current.load(Relaxed);
        if before != step {
            let now = self.clock();
            self.current.store(step, Relaxed);
            if now - self.settled_at.load(Relaxed) >= SETTLE_EVERY.as_nanos() as u64 {
                self.settle(now);
            }
        }
        before
    }

    /// Gives the current step its wall time and its spill up to now, and returns the moment.
    fn clock(&self) -> u64 {
        let (step, since) =
            (&self.steps[self.current.load(Relaxed)], self.switched_at.load(Relaxed));
        let now = since.max(self.wall_now());
        self.switched_at.store(now, Relaxed);
        add(&step.unsettled, now - since);
        let (spilled, seen) = (self.spilled.load(Relaxed), self.spilled_seen.load(Relaxed));
        if spilled > seen {
            self.spilled_seen.store(spilled, Relaxed);
            step.spilled.fetch_add(spilled - seen, Relaxed);
        }
        now
    }

    fn settle(&self, now: u64) {
        let cpu_now = self.processor_now();
        let cpu = cpu_now.saturating_sub(self.settled_cpu.swap(cpu_now, Relaxed));
        let wall = now - self.settled_at.swap(now, Relaxed);
        let cpu_share = cpu as f64 / wall.max(1) as f64;
        for step in self.steps.iter().filter(|step| step.unsettled.load(Relaxed) > 0) {
            let own = step.unsettled.swap(0, Relaxed);
            step.time.fetch_add(own, Relaxed);
            step.cpu.fetch_add((own as f64 * cpu_share) as u64, Relaxed);
        }
        add(&self.cpu_of_this_try, cpu);
        self.busy.fetch_add(wall, Relaxed);
        let stalled = wall.saturating_sub(cpu);
        let on_disk = stalls::on_disk(stalled);
        self.on_disk.fetch_add(on_disk, Relaxed);
        self.without_core.fetch_add(stalled - on_disk, Relaxed);
        self.scanned.fetch_add(SCANNED.take(), Relaxed);
    }
}

/// For a count that only the attempt's thread writes. It is cheaper than an atomic addition.
fn add(count: &AtomicU64, more: u64) {
    count.store(count.load(Relaxed) + more, Relaxed);
}

impl Drop for InStep<'_> {
    fn drop(&mut self) {
        self.0.switch_to(self.1);
    }
}

impl Drop for InTurn<'_> {
    fn drop(&mut self) {
        self.0.settle(self.0.clock());
        if GAVE_WAY.get() {
            self.0.waiting.store(NO_STEP, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    thread_local! {
        static WALL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
        static PROCESSOR: Cell<Duration> = const { Cell::new(Duration::ZERO) };
        static BETWEEN_TURNS: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    fn on_given_clocks(last_step: usize, spilled: Arc<AtomicU64>) -> Meter {
        let clocks = Clocks { wall_since: |_| WALL.get(), processor: || PROCESSOR.get() };
        Meter { clocks, ..Meter::new(last_step, spilled) }
    }

    fn advance(wall: Duration, processor: Duration) {
        WALL.set(WALL.get() + wall);
        PROCESSOR.set(PROCESSOR.get() + processor);
    }

    fn compute(time: Duration) {
        advance(time, time);
    }

    /// Ends the turn. Meanwhile the thread computes for another attempt.
    async fn wait(time: Duration) {
        BETWEEN_TURNS.set(time);
        let is_over = || BETWEEN_TURNS.get().is_zero();
        std::future::poll_fn(|_| if is_over() { Poll::Ready(()) } else { Poll::Pending }).await
    }

    fn run(meter: &Meter, work: impl Future<Output = ()>) {
        let mut work = pin!(meter.run(work));
        while work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            compute(BETWEEN_TURNS.take());
        }
    }

    #[test]
    fn each_step_gets_its_own_computing_waiting_and_spill() {
        let spilled = Arc::new(AtomicU64::new(0));
        let meter = on_given_clocks(3, spilled.clone());
        let work = async {
            meter.during(0, async { compute(40 * MILLISECOND) }).await;
            meter.during(1, wait(30 * MILLISECOND)).await;
            meter.during(1, async { advance(30 * MILLISECOND, Duration::ZERO) }).await;
            spilled.store(7, Relaxed);
            note_scanned(9);
            compute(10 * MILLISECOND);
        };
        run(&meter, meter.during(2, work));
        let AttemptUsage { steps, scanned, busy, spent, .. } = meter.report();
        assert!((spent.total() - 0.03).abs() < 1e-6, "the stall in its turn is counted once");
        let times: Vec<_> = steps.iter().map(|it| (it.time, it.cpu)).collect();
        let expected = [(40, 40), (60, 0), (10, 10), (0, 0)];
        assert_eq!(times, expected.map(|(time, cpu)| (time * MILLISECOND, cpu * MILLISECOND)));
        assert_eq!((steps[2].spilled, scanned, busy), (Bytes(7), Bytes(9), 80 * MILLISECOND));
        assert_eq!(meter.report().steps, [StepUsage::default(); 4]);
    }

    /// The thread has half a core, and changes its step more often than the clock is read.
    #[test]
    fn short_steps_share_all_processor_time_by_their_wall_time() {
        let meter = on_given_clocks(2, Arc::default());
        let work = async {
            for _ in 0..1000 {
                for (step, micros) in [(0, 30), (1, 10)] {
                    let _step = meter.enter(step);
                    advance(Duration::from_micros(2 * micros), Duration::from_micros(micros));
                }
            }
        };
        run(&meter, work);
        let cpu: Vec<_> = meter.report().steps.iter().map(|it| it.cpu).collect();
        assert_eq!(cpu, [30 * MILLISECOND, 10 * MILLISECOND, Duration::ZERO]);
    }

    #[test]
    fn a_restart_forgets_the_rows_and_keeps_the_time() {
        let meter = on_given_clocks(1, Arc::default());
        let size = Size { rows: Rows(5), bytes: Bytes(40) };
        let work = async {
            meter.add_output(0, size);
            compute(20 * MILLISECOND);
            meter.restart();
            meter.add_output(0, size);
            compute(30 * MILLISECOND);
        };
        run(&meter, work);
        let AttemptUsage { steps, restarted, .. } = meter.report();
        assert_eq!(steps[0].output, size);
        assert_eq!((restarted, steps[1].cpu), (20 * MILLISECOND, 50 * MILLISECOND));
    }
}
