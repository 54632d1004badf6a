//! The allocator, set up for a program that frees and allocates large buffers all the time.

#[global_allocator]
static ALLOCATOR: pivotwell_containment::Allocator = pivotwell_containment::Allocator;

/// Read by jemalloc before the first allocation. `_RJEM_MALLOC_CONF` overrides it.
///
/// - `oversize_threshold:0`: large buffers are kept for reuse like any others. By default they go
///   back to the system at once, and every page of the next one faults.
/// - `narenas:4`: what one thread frees, another can use. An arena a thread would hold each
///   thread's own peak.
/// - `background_thread`, `dirty_decay_ms`: what stays unused goes back to the system, also when
///   the process is idle, and not on a query's time.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 75] =
    b"oversize_threshold:0,narenas:4,background_thread:true,dirty_decay_ms:60000\0";

#[cfg(test)]
mod tests {
    #[test]
    fn jemalloc_has_read_the_options() {
        assert_eq!(tikv_jemalloc_ctl::opt::narenas::read().unwrap(), 4);
    }
}
