//! What the process really holds, as the kernel and the allocator count it.
//!
//! Reservations miss two things: what operators use without asking, and pages that are free but
//! that the allocator keeps. So each thread looks at the process whenever it has allocated another
//! stride, and gives free pages back before they carry it over the line. The stride shrinks with
//! the room that is left, which makes this nearly free while memory is ample.
//!
//! If that is not enough, the pages of the program's code go too. They come back from the page
//! cache as they are used, so they are a reserve for emergencies, and never counted as room.
//!
//! Nothing that the allocator calls here may allocate.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use nix::libc;
use pivotwell_protocol::Bytes;
use tikv_jemallocator::Jemalloc;

use super::Budget;

const SHORTEST_STRIDE_BYTES: usize = 512 << 10;
const LONGEST_STRIDE_BYTES: usize = 64 << 20;

/// The kernel counts a page only once it is touched. After an allocation this large that is too
/// late to learn of it, so the allocator is asked too, which takes longer.
const LARGE_BYTES: usize = 4 << 20;

static INSTALLED: AtomicBool = AtomicBool::new(false);
static WATCH: OnceLock<Watch> = OnceLock::new();
static STRIDE: AtomicUsize = AtomicUsize::new(0);
/// As of the last look.
static RESIDENT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static SINCE_LOOK: Cell<usize> = const { Cell::new(0) };
}

struct Watch {
    statm: File,
    page_bytes: usize,
    budget: Budget,
    /// The addresses of the program's code.
    code: Option<Range<usize>>,
    /// The most that pages of files have taken.
    file_bytes: AtomicUsize,
}

/// jemalloc, watched. Unless it is the global allocator, a worker goes by its reservations alone.
pub struct Allocator;

// `alloc_zeroed` is left to the default, which fills the block. jemalloc's own would give a used
// block's pages back to the system, and each of them would then fault.
//
// SAFETY: every call is passed on unchanged, and `count` neither allocates nor unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = unsafe { Jemalloc.alloc(layout) };
        count(layout.size(), 0);
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // It may copy the block before it returns, so the look comes first.
        count(size, size);
        unsafe { Jemalloc.realloc(block, layout, size) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

#[inline]
fn count(bytes: usize, still_to_come: usize) {
    let since = SINCE_LOOK.get().saturating_add(bytes);
    let due = since >= STRIDE.load(Relaxed);
    SINCE_LOOK.set(if due { 0 } else { since });
    if due {
        look(bytes, still_to_come);
    }
}

#[cold]
fn look(bytes: usize, still_to_come: usize) {
    let Some(watch) = WATCH.get() else {
        INSTALLED.store(true, Relaxed);
        return STRIDE.store(LONGEST_STRIDE_BYTES, Relaxed);
    };
    let expected = |resident: usize| {
        let after = match bytes {
            LARGE_BYTES.. => resident.max(watch.file_bytes.load(Relaxed) + Heap::now().bytes),
            _ => resident + bytes,
        };
        after.saturating_add(still_to_come)
    };
    let Budget { full_line, stop_line, .. } = watch.budget;
    // Reservations stop at the line, so what is in use may stay just below it for long.
    let trigger = full_line + (stop_line - full_line) / 2;
    if expected(watch.measure()) > trigger && expected(watch.purge()) > stop_line {
        watch.drop_code();
    }
}

/// Starts to keep the process within `budget`, as far as giving back pages can.
pub(super) fn watch(budget: Budget) {
    if INSTALLED.load(Relaxed)
        && let Ok(statm) = File::open("/proc/self/statm")
    {
        // SAFETY: it only returns a number.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let (code, file_bytes) = (code_addresses(), AtomicUsize::new(0));
        WATCH.get_or_init(|| Watch { statm, page_bytes, budget, code, file_bytes }).measure();
    }
}

/// The mapping that holds this function, if it is a file's and cannot be written.
fn code_addresses() -> Option<Range<usize>> {
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let mut code = maps.lines().filter(|line| line.contains('/')).filter_map(|line| {
        let (start, end) = line.split_once(" r-xp ")?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    });
    code.find(|addresses| addresses.contains(&(code_addresses as *const () as usize)))
}

/// By how much `bytes` more would carry the process past `line`, were free pages given back.
/// They are not, since each would soon be needed again, at the price of a fault.
pub(super) fn excess(bytes: usize, line: usize) -> usize {
    let over = |resident: usize| resident.saturating_add(bytes).saturating_sub(line);
    match WATCH.get() {
        Some(watch) if over(RESIDENT.load(Relaxed)) > 0 => {
            over(watch.measure().saturating_sub(Heap::now().free))
        }
        _ => 0,
    }
}

/// Whether the process is past `line` even after it has given back its free pages.
pub(super) fn is_past(line: usize) -> bool {
    RESIDENT.load(Relaxed) > line && WATCH.get().is_some_and(|watch| watch.purge() > line)
}

impl Watch {
    /// The resident bytes, with any pages of code that have been dropped.
    fn measure(&self) -> usize {
        let mut text = [0; 128];
        let length = self.statm.read_at(&mut text, 0).unwrap_or(0);
        let mut fields = std::str::from_utf8(&text[..length]).unwrap_or("").split(' ').skip(1);
        let mut next = || fields.next().and_then(|pages| pages.parse().ok()).unwrap_or(0usize);
        let (resident, of_files) = (next() * self.page_bytes, next() * self.page_bytes);
        let resident =
            resident + self.file_bytes.fetch_max(of_files, Relaxed).saturating_sub(of_files);
        // Each slot has a thread that computes, one that serves, and at most one for sockets.
        let stride = self.budget.full_line.saturating_sub(resident) / (2 * 3 * self.budget.slots);
        STRIDE.store(stride.clamp(SHORTEST_STRIDE_BYTES, LONGEST_STRIDE_BYTES), Relaxed);
        RESIDENT.store(resident, Relaxed);
        resident
    }

    /// Gives all free pages back to the system, and returns what is still resident.
    fn purge(&self) -> usize {
        // jemalloc's name for all arenas is 4096.
        let name = c"arena.4096.purge".as_ptr();
        // SAFETY: the name ends in a zero, and this control reads and writes no value.
        unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
        self.measure()
    }

    fn drop_code(&self) {
        if let Some(code) = &self.code {
            // SAFETY: these pages are never written, so they are read again from their file.
            unsafe { libc::madvise(code.start as *mut _, code.len(), libc::MADV_DONTNEED) };
        }
    }
}

struct Heap {
    /// What would be resident if every page that it has handed out were touched.
    bytes: usize,
    /// Of that, what is kept for reuse.
    free: usize,
}

impl Heap {
    fn now() -> Self {
        use tikv_jemalloc_ctl::{epoch, stats};
        let bytes = epoch::advance().and_then(|_| stats::resident::read()).unwrap_or(0);
        let used = stats::active::read().and_then(|active| Ok(active + stats::metadata::read()?));
        Self { bytes, free: bytes.saturating_sub(used.unwrap_or(bytes)) }
    }
}

/// This process's resident memory, and the most that it has had. Zero where the system does not say.
pub fn resident_and_peak() -> (Bytes, Bytes) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name));
        Bytes::kib(line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(0))
    };
    (field("VmRSS:"), field("VmHWM:"))
}
