//! The process's bound on its resident memory, by the kernel's count and the allocator's.
//!
//! ```text
//!   |------------ in use ------------|--- margin ---|--- margin ---|
//!                                full line      stop line   |    total
//!                                                        hard line
//! ```
//!
//! **Pages are given back in time.** Each thread looks at the process whenever it has allocated
//! another stride, and returns the allocator's free pages before they carry it over a line. The
//! stride shrinks with the room that is left, so this is nearly free while memory is ample. If that
//! is not enough, the pages of the program's code go too. They come back from the page cache.
//!
//! **No allocation passes the hard line.** The kernel counts a page only once it is touched, which is
//! too late, so this goes by what the process *would* hold if every page were. That is measured
//! only when the bytes allocated since the last measurement, freed or not, could have used up the room.
//!
//! Nothing here may allocate.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use nix::libc;
use pivotwell_protocol::Bytes;

use crate::allocator::shield;
use crate::restart;

const SHORTEST_STRIDE_BYTES: usize = 512 << 10;
const LONGEST_STRIDE_BYTES: usize = 64 << 20;

/// After an allocation this large, the allocator's count is asked for too, which takes longer.
const LARGE_BYTES: usize = 4 << 20;

/// Room for so much code is always kept: one query soon brings it in.
const USUAL_CODE_BYTES: usize = 64 << 20;

/// An allocation that cannot be refused waits this long for sandboxes to be unwound.
const ESSENTIAL_WAIT: Duration = Duration::from_millis(5);
const ESSENTIAL_TRIES: usize = 100;

static INSTALLED: AtomicBool = AtomicBool::new(false);
static WATCH: OnceLock<Watch> = OnceLock::new();

thread_local! {
    static SINCE_LOOK: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

#[derive(Clone, Copy, Debug)]
pub struct Lines {
    /// Soon after this, free pages go back.
    pub full: usize,
    /// No sudden growth passes this.
    pub stop: usize,
    pub total: usize,
    /// How many threads may allocate at once.
    pub threads: usize,
}

impl Lines {
    fn margin(&self) -> usize {
        self.total - self.stop
    }

    /// Reservations stop at the full line, so what is in use may stay just below it for long.
    fn crowded(&self) -> usize {
        self.full + (self.stop - self.full) / 2
    }

    fn limit(&self, priority: Priority) -> usize {
        match priority {
            Priority::Sudden => self.stop,
            Priority::Gradual => self.total - self.margin() / 2,
            Priority::Small => self.total - self.margin() / 8 * 3,
            Priority::Essential => self.total - self.margin() / 4,
        }
    }
}

/// Who is refused first. Work that has grown by much within one turn is likely the cause of the
/// shortage, and is stopped while there is still room for the others.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Priority {
    Sudden,
    Gradual,
    /// The nodes of maps and queues, which may be shared. Unwinding from those is the last resort.
    Small,
    /// It is outside any sandbox, and cannot be refused.
    Essential,
}

struct Watch {
    statm: File,
    page_bytes: usize,
    lines: Lines,
    /// The addresses of the program's code, and of its constants.
    code: Vec<Range<usize>>,
    /// The most that pages of files have taken, since [`forget_code`].
    file_bytes: AtomicUsize,
    stride: AtomicUsize,
    /// As of the last look.
    resident: AtomicUsize,
    /// No less than the process would hold with every page touched: the last measurement, and all
    /// that has been allocated since.
    ceiling: AtomicUsize,
    /// Claimed, and not yet in the allocator's count.
    in_flight: AtomicUsize,
    measuring: Mutex<()>,
    /// Held during a purge, whose pages count as in use until it ends.
    purging: Mutex<()>,
}

/// The right to make one allocation. It must be held until that is made.
pub(crate) struct Claim(usize);

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some(watch) = WATCH.get().filter(|_| self.0 > 0) {
            watch.in_flight.fetch_sub(self.0, SeqCst);
        }
    }
}

/// Keeps the process within `lines` from now on, if its allocator is [`crate::Allocator`].
pub fn enforce(lines: Lines) {
    if INSTALLED.load(Relaxed)
        && let Ok(statm) = File::open("/proc/self/statm")
    {
        // A new process has run little code yet. More can come in while a large block is filled.
        let code = code_addresses();
        let expected_code = code.iter().map(Range::len).sum::<usize>().min(USUAL_CODE_BYTES);
        let watch = Watch {
            statm,
            // SAFETY: it only returns a number.
            page_bytes: unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize,
            lines,
            code,
            file_bytes: AtomicUsize::new(expected_code),
            stride: AtomicUsize::new(0),
            resident: AtomicUsize::new(0),
            ceiling: AtomicUsize::new(lines.total),
            in_flight: AtomicUsize::new(0),
            measuring: Mutex::new(()),
            purging: Mutex::new(()),
        };
        WATCH.get_or_init(|| watch).measure();
    }
}

pub(crate) fn is_sudden(growth: usize) -> bool {
    WATCH.get().is_none_or(|watch| growth > watch.lines.margin())
}

/// Asks for `bytes`. `owed` is those, and all that the thread has allocated since it last asked.
pub(crate) fn claim(bytes: usize, owed: usize, priority: Priority) -> Option<Claim> {
    let Some(watch) = WATCH.get() else {
        if !INSTALLED.load(Relaxed) {
            INSTALLED.store(true, Relaxed);
        }
        return Some(Claim(0));
    };
    for _ in 0..ESSENTIAL_TRIES {
        if let Some(claim) = watch.claim(bytes, owed, watch.lines.limit(priority)) {
            watch.look(bytes, owed);
            return Some(claim);
        }
        if priority != Priority::Essential {
            return None;
        }
        // A thread that is unwinding is about to free memory, and must not be kept from that.
        if bytes < SHORTEST_STRIDE_BYTES && !watch.is_critical() {
            return Some(Claim(0));
        }
        // Meanwhile it counts as made, so that sandboxes are refused and make way for it.
        let _waiting = watch.count(bytes, owed);
        std::thread::sleep(ESSENTIAL_WAIT);
    }
    restart::emergency()
}

/// Whether the process is about to pass its budget, by what it has touched. Allocations cannot bring
/// it there, but stacks and C libraries can.
pub(crate) fn is_critical() -> bool {
    WATCH.get().is_some_and(Watch::is_critical)
}

/// What is resident and is not the allocator's: stacks, and the heap of C libraries.
pub(crate) fn unseen() -> usize {
    WATCH.get().map_or(0, |watch| {
        let (resident, of_files) = watch.read();
        (resident - of_files).saturating_sub(Heap::now().bytes)
    })
}

/// The mappings of the file that holds this function, as far as they were never written.
fn code_addresses() -> Vec<Range<usize>> {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let addresses = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let here = code_addresses as *const () as usize;
    let own = maps.lines().find(|line| addresses(line).is_some_and(|it| it.contains(&here)));
    let Some(file) = own.and_then(|line| line.get(line.find(" /")?..)) else { return Vec::new() };
    // Later read-only mappings hold relocations, which the loader has written.
    let is_clean = |line: &&str| line.contains(" r-xp ") || line.contains(" r--p 00000000 ");
    maps.lines()
        .filter(|line| line.ends_with(file))
        .filter(is_clean)
        .filter_map(addresses)
        .collect()
}

/// Gives up the pages of code that earlier work has brought in, and counts their room as free.
///
/// This is for when one piece of work is about to run alone. The code that it needs comes back and
/// is counted, as in a process that has just started.
pub fn forget_code() {
    if let Some(watch) = WATCH.get().filter(|it| it.file_bytes.load(Relaxed) > USUAL_CODE_BYTES) {
        watch.drop_code();
        watch.file_bytes.store(USUAL_CODE_BYTES, Relaxed);
        watch.measure();
    }
}

/// Returns once the pages that earlier work has freed no longer keep the process past the full line.
///
/// [`excess`] takes them to be in use while a background thread is giving them back.
pub fn await_freed_pages() {
    if let Some(watch) = WATCH.get().filter(|it| it.measure() > it.lines.full) {
        watch.purge_to(watch.lines.full, Watch::measure);
    }
}

/// By how much `bytes` more would carry the process past `line`, were free pages given back.
/// They are not, since each would soon be needed again, at the price of a fault.
pub fn excess(bytes: usize, line: usize) -> usize {
    let over = |resident: usize| resident.saturating_add(bytes).saturating_sub(line);
    match WATCH.get() {
        Some(watch) if over(watch.resident.load(Relaxed)) > 0 => {
            over(watch.between_purges(|| watch.measure().saturating_sub(Heap::now().free)))
        }
        _ => 0,
    }
}

/// Whether the process is past `line` even after it has given back its free pages.
pub fn is_past(line: usize) -> bool {
    WATCH.get().is_some_and(|watch| {
        watch.resident.load(Relaxed) > line && watch.purge_to(line, Watch::measure) > line
    })
}

/// Whether the process has been left with too little room for other work to get by, and `bytes` is
/// enough to be a cause of that.
pub(crate) fn is_crowded_by(bytes: usize) -> bool {
    WATCH.get().is_some_and(|watch| {
        let line = watch.lines.crowded();
        bytes > watch.lines.margin()
            && watch.ceiling.load(Relaxed) > line
            && watch.file_bytes.load(Relaxed) + Heap::now().in_use() > line
    })
}

impl Watch {
    fn count(&self, bytes: usize, owed: usize) -> Claim {
        self.in_flight.fetch_add(bytes, SeqCst);
        self.ceiling.fetch_add(owed.min(self.lines.total), SeqCst);
        Claim(bytes)
    }

    fn claim(&self, bytes: usize, owed: usize, limit: usize) -> Option<Claim> {
        if bytes > limit {
            return None;
        }
        let claim = self.count(bytes, owed);
        if self.ceiling.load(SeqCst) <= limit {
            return Some(claim);
        }
        // A claim that waits here must not count against the one that is being judged.
        drop(claim);
        let _alone = self.measuring.lock().unwrap_or_else(PoisonError::into_inner);
        self.in_flight.fetch_add(bytes, SeqCst);
        let claim = Claim(bytes);
        let fits =
            self.lower_ceiling() <= limit || self.purge_to(limit, Self::lower_ceiling) <= limit;
        fits.then_some(claim)
    }

    /// Measures what the process would hold with every page touched and every claim made good.
    fn lower_ceiling(&self) -> usize {
        // In this order, whatever other threads claim meanwhile is counted at least once.
        let (before, in_flight) = (self.ceiling.load(SeqCst), self.in_flight.load(SeqCst));
        let (resident, of_files) = self.read();
        // Dropped code comes back within milliseconds, so it is never counted as room.
        let code = self.file_bytes.load(Relaxed);
        let measured = code + (resident - of_files).max(Heap::now().bytes) + in_flight;
        self.ceiling.fetch_add(measured.wrapping_sub(before), SeqCst);
        measured
    }

    /// Gives pages back if the thread has allocated another stride, and they are needed.
    fn look(&self, bytes: usize, owed: usize) {
        let since = SINCE_LOOK.take() + owed;
        if since < self.stride.load(Relaxed) {
            return SINCE_LOOK.set(since);
        }
        let expected = |resident: usize| match bytes {
            LARGE_BYTES.. => {
                bytes + resident.max(self.file_bytes.load(Relaxed) + Heap::now().bytes)
            }
            _ => bytes + resident,
        };
        if expected(self.measure()) > self.lines.crowded()
            && expected(self.purge()) > self.lines.stop
        {
            self.drop_code();
        }
    }

    fn is_critical(&self) -> bool {
        if self.measure() <= self.lines.limit(Priority::Gradual) {
            return false;
        }
        let (with_code, limit) = (self.purge(), self.lines.limit(Priority::Essential));
        if with_code > self.lines.stop {
            self.drop_code();
        }
        // If code that has never run before is what tipped it over, dropping code is remedy enough.
        self.read().0 > limit || with_code > limit && unseen() > self.lines.margin()
    }

    /// The resident bytes, and how many of those are pages of files.
    fn read(&self) -> (usize, usize) {
        let mut text = [0; 128];
        let length = self.statm.read_at(&mut text, 0).unwrap_or(0);
        let mut fields = std::str::from_utf8(&text[..length]).unwrap_or("").split(' ').skip(1);
        let mut next = || fields.next().and_then(|pages| pages.parse().ok()).unwrap_or(0usize);
        let (resident, of_files) = (next() * self.page_bytes, next() * self.page_bytes);
        self.file_bytes.fetch_max(of_files, Relaxed);
        (resident, of_files.min(resident))
    }

    /// The resident bytes, with any pages of code that have been dropped.
    fn measure(&self) -> usize {
        let (resident, of_files) = self.read();
        let resident = resident - of_files + self.file_bytes.load(Relaxed);
        let stride = self.lines.full.saturating_sub(resident) / (2 * self.lines.threads);
        self.stride.store(stride.clamp(SHORTEST_STRIDE_BYTES, LONGEST_STRIDE_BYTES), Relaxed);
        self.resident.store(resident, Relaxed);
        resident
    }

    /// As [`Self::purge`], but a result above `line` is never due to free pages.
    ///
    /// jemalloc silently skips an arena that one of its background threads is purging, and counts the
    /// pages of that purge nowhere. The only way to wait for those threads is to stop them.
    fn purge_to(&self, line: usize, measure: fn(&Self) -> usize) -> usize {
        use tikv_jemalloc_ctl::background_thread;
        self.between_purges(|| {
            purge_arenas();
            let measured = measure(self);
            if measured <= line || background_thread::read() != Ok(true) {
                return measured;
            }
            let _ = background_thread::write(false);
            purge_arenas();
            // If they cannot start, the threads that allocate do their work.
            let _ = background_thread::write(true);
            measure(self)
        })
    }

    /// Asks for all free pages to go back to the system, and returns what is still resident.
    fn purge(&self) -> usize {
        self.between_purges(purge_arenas);
        self.measure()
    }

    fn between_purges<T>(&self, work: impl FnOnce() -> T) -> T {
        // Shielded, so that the watchdog never pauses the thread that holds the lock.
        shield(|| {
            let _alone = self.purging.lock().unwrap_or_else(PoisonError::into_inner);
            work()
        })
    }

    fn drop_code(&self) {
        for code in &self.code {
            // SAFETY: these pages are never written, so they are read again from their file.
            unsafe { libc::madvise(code.start as *mut _, code.len(), libc::MADV_DONTNEED) };
        }
    }
}

fn purge_arenas() {
    // jemalloc's name for all arenas is 4096.
    let name = c"arena.4096.purge".as_ptr();
    // SAFETY: the name ends in a zero, and this control reads and writes no value.
    unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
}

struct Heap {
    /// What would be resident if every page that it has handed out were touched.
    bytes: usize,
    /// Of that, what is kept for reuse.
    free: usize,
}

impl Heap {
    fn in_use(&self) -> usize {
        self.bytes - self.free
    }

    fn now() -> Self {
        use tikv_jemalloc_ctl::{epoch, stats};
        let bytes = epoch::advance().and_then(|_| stats::resident::read()).unwrap_or(0);
        let used = stats::active::read().and_then(|active| Ok(active + stats::metadata::read()?));
        Self { bytes, free: bytes.saturating_sub(used.unwrap_or(bytes)) }
    }
}

/// This process's resident memory, and the most that it has had, also before it restarted. Zero
/// where the system does not say.
pub fn resident_and_peak() -> (Bytes, Bytes) {
    let mut text = [0; 2048];
    let length = File::open("/proc/self/status").and_then(|it| it.read_at(&mut text, 0));
    let status = std::str::from_utf8(&text[..length.unwrap_or(0)]).unwrap_or("");
    let field = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name));
        Bytes::kib(line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(0))
    };
    (field("VmRSS:"), field("VmHWM:").max(restart::earlier_peak()))
}
