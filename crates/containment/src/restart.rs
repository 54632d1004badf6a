//! Replaces the program by a fresh copy of itself, in the same process.
//!
//! The pid, the process group and the parent stay, so no supervisor is needed and none notices. The
//! old memory is gone before the new is used, so the budget holds throughout. All that `exec` needs is
//! made in advance, since it may be called from a signal handler, or with no memory left.

use std::ffi::{CString, OsString, c_char};
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use nix::libc;
use nix::sys::signal::SigSet;
use pivotwell_protocol::Bytes;

use crate::budget;

/// Hands the peak of resident memory on, since the kernel's starts again.
const PEAK_VARIABLE: &str = "PIVOTWELL_EARLIER_PEAK";
const PEAK_DIGITS: usize = 20;
/// A program that cannot get through its start is not restarted at full speed.
const SHORTEST_LIFE: Duration = Duration::from_millis(500);
/// How long an emergency leaves for naming the work that was running.
const TIME_TO_REPORT: Duration = Duration::from_millis(200);

static PLAN: OnceLock<Plan> = OnceLock::new();
static EMERGENCY: AtomicBool = AtomicBool::new(false);
static LEAVING: AtomicBool = AtomicBool::new(false);

struct Plan {
    program: CString,
    /// Each ends in null, and points to strings that are never freed.
    arguments: Vec<*mut c_char>,
    /// The first is [`PEAK_VARIABLE`], with room for its digits.
    environment: Vec<*mut c_char>,
    earlier_peak: Bytes,
    started: Instant,
    /// It belongs to the main thread alone, and another may be the one that restarts.
    #[cfg(target_os = "linux")]
    on_death_of_parent: Option<nix::sys::signal::Signal>,
}

// SAFETY: the strings are written only by the one thread that gets to restart.
unsafe impl Send for Plan {}
unsafe impl Sync for Plan {}

/// From now on, a crash of the program's own making restarts it. Call it on the main thread.
pub fn enable() -> std::io::Result<()> {
    let peak = format!("{PEAK_VARIABLE}={}", "0".repeat(PEAK_DIGITS)).into();
    let inherited = std::env::vars_os().filter(|(name, _)| name != PEAK_VARIABLE);
    let inherited = inherited.map(|(name, value)| [name, value].join("=".as_ref()));
    let earlier_peak = std::env::var(PEAK_VARIABLE).ok().and_then(|it| it.parse().ok());
    // The file may have been replaced by another version since. This link still leads to ours.
    let own =
        if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    #[cfg(target_os = "linux")]
    if earlier_peak.is_some()
        && let Some(path) = std::env::args_os().next()
        && let Some(name) = std::path::Path::new(&path).file_name()
    {
        // `ps` would otherwise call it "exe".
        nix::sys::prctl::set_name(&CString::new(name.to_owned().into_vec())?)?;
    }
    let plan = Plan {
        program: CString::new(OsString::from(own).into_vec())?,
        arguments: c_strings(std::env::args_os())?,
        environment: c_strings([peak].into_iter().chain(inherited))?,
        earlier_peak: Bytes(earlier_peak.unwrap_or(0)),
        started: Instant::now(),
        #[cfg(target_os = "linux")]
        on_death_of_parent: nix::sys::prctl::get_pdeathsig().ok().flatten(),
    };
    PLAN.get_or_init(|| plan);
    crate::signals::install();
    Ok(())
}

fn c_strings(strings: impl Iterator<Item = OsString>) -> std::io::Result<Vec<*mut c_char>> {
    let pointers = strings.map(|text| Ok(CString::new(text.into_vec())?.into_raw()));
    pointers.chain([Ok(std::ptr::null_mut())]).collect()
}

/// The process has been asked to end, so it exits where it would have restarted.
pub fn disable() {
    LEAVING.store(true, SeqCst);
}

pub(crate) fn is_enabled() -> bool {
    PLAN.get().is_some()
}

pub(crate) fn earlier_peak() -> Bytes {
    PLAN.get().map_or(Bytes(0), |plan| plan.earlier_peak)
}

/// Whether the process is out of memory, and about to restart.
pub fn is_emergency() -> bool {
    EMERGENCY.load(SeqCst)
}

/// The calling thread needs memory that the process does not have, and cannot be refused it.
pub(crate) fn emergency() -> ! {
    declare_emergency();
    soon()
}

pub(crate) fn declare_emergency() {
    EMERGENCY.store(true, SeqCst);
}

/// Restarts once the work that was running has been named.
pub(crate) fn soon() -> ! {
    std::thread::sleep(TIME_TO_REPORT);
    now()
}

/// Exits instead, unless restarting is enabled.
pub fn now() -> ! {
    static BEGUN: AtomicBool = AtomicBool::new(false);
    if BEGUN.swap(true, SeqCst) {
        crate::signals::park();
    }
    if let Some(plan) = PLAN.get().filter(|_| !LEAVING.load(SeqCst)) {
        std::thread::sleep(SHORTEST_LIFE.saturating_sub(plan.started.elapsed()));
        // SAFETY: `enable` left this room after the name and its `=`, and no other thread gets here.
        let mut digits = unsafe {
            let start = plan.environment[0].add(PEAK_VARIABLE.len() + 1);
            std::slice::from_raw_parts_mut(start.cast::<u8>(), PEAK_DIGITS)
        };
        let _ = write!(digits, "{:0PEAK_DIGITS$}", budget::resident_and_peak().1.0);
        // A handler runs with its signal blocked, and the next program would inherit that.
        let _ = SigSet::empty().thread_set_mask();
        #[cfg(target_os = "linux")]
        let _ = nix::sys::prctl::set_pdeathsig(plan.on_death_of_parent);
        let (arguments, environment) = (plan.arguments.as_ptr(), plan.environment.as_ptr());
        // SAFETY: all are C strings, and both lists end in null.
        unsafe { libc::execve(plan.program.as_ptr(), arguments.cast(), environment.cast()) };
    }
    // SAFETY: it ends the process.
    unsafe { libc::_exit(1) }
}
