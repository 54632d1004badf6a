//! The tree along which workers pass on what all of them read: broadcasts, runtime filters and manifests.
//!
//! ```text
//!          holder
//!         0      1        Workers take their places in the order in which they are sent an exchange's
//!       2  3    4  5      manifest. So a parent has begun to read before its children ask it.
//! ```
//!
//! No node sends such a reply more than twice, however large the cluster. A route changes only speed: a
//! worker passes over any ancestor that fails it, and verifies the reply as if it had come directly.

use serde::{Deserialize, Serialize};

const CHILDREN: usize = 2;

/// A worker, and then its ancestors. With an empty route, a worker reads from the holders themselves.
pub type Route = Vec<Waypoint>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waypoint {
    pub place: usize,
    pub address: String,
}

/// `place`, and then the places of its ancestors.
pub fn places_on_route(place: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(place), |place| (place / CHILDREN).checked_sub(1))
}
