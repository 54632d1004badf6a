//! Walks over trees, compiled once instead of once for each caller.
//!
//! The libraries' walks are generic over the visitor or closure, so each caller compiles another
//! copy of the walk over every type of node. Those here have the same names and meanings, but pass
//! the visitor as a trait object. `clippy.toml` forbids the originals, and `journal/build-time.md`
//! has the measurements.

#![expect(clippy::disallowed_methods, reason = "only this crate may call the libraries' walks")]

mod plans;
mod syntax;

pub use plans::{PlanWalks, TreeNode};
pub use syntax::{Visit, VisitMut, visit_expressions, visit_expressions_mut, visit_relations};
