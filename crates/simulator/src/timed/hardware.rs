//! What kind of machine a timed cluster has. Costs are in nanoseconds of the fastest one.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub slots: u32,
    /// The simulated clock advances by this much at a time. It must divide 50 ms.
    pub step: Duration,
    /// What all work on rows costs, over the prices of the `pricing` module.
    pub row_cost: f64,
    /// What a task's own work costs over that, and not its traffic. It stands for costly expressions.
    pub work_cost: f64,
    /// What it costs a holder to send a stored row, over what it costs to scan it.
    pub sending_over_scanning: f64,
    /// What a call costs each of its ends.
    pub call: f64,
    /// The share of a core that each open connection takes.
    pub connection: f64,
    /// The share of the cost of serving that a worker can measure. The rest is the kernel's.
    pub serving_seen: f64,
    /// Speeds are always a factor of two apart. With this, a few machines are far slower still, for good
    /// or for a spell.
    pub has_laggards: bool,
    /// Each attempt's work is multiplied by a factor whose logarithm is drawn from within this of zero. It
    /// stands for cold pages, uneven rows and the other tenants of a machine.
    pub unevenness: f64,
}

impl Hardware {
    /// One core, and a network card that does most of the sending.
    pub const OWN: Self = Self {
        slots: 1,
        step: Duration::from_millis(1),
        row_cost: 1.0,
        work_cost: 1.0,
        sending_over_scanning: 0.625,
        call: 0.2e6,
        connection: 0.0,
        serving_seen: 1.0,
        has_laggards: true,
        unevenness: 0.0,
    };

    /// One core, which also runs the tunnel that is its network. It is calibrated to a run on 999
    /// such machines: see `journal/work-stays-with-its-holders.md`.
    pub const RENTED: Self = Self {
        row_cost: 0.14,
        sending_over_scanning: 3.0,
        call: 1.2e6,
        connection: 0.24 / 1000.0,
        serving_seen: 1.0 / 3.0,
        ..Self::OWN
    };
}

impl Default for Hardware {
    fn default() -> Self {
        Self::OWN
    }
}
