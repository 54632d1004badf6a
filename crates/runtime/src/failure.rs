//! Carries a [`Failure`] through DataFusion's errors, so that the scheduler learns why an attempt
//! ended as a value and never by parsing text.

use datafusion::error::DataFusionError;
use pivotwell_protocol::{Error, Failure, causes};

/// An error that [`find`] turns back into `failure`, however it has been wrapped on the way.
pub fn raise(failure: Failure) -> DataFusionError {
    DataFusionError::External(Box::new(failure))
}

/// The failure inside `error`, if any. A bare [`Error`] counts as [`Failure::Query`].
pub fn find(error: &DataFusionError) -> Option<Failure> {
    causes(error).find_map(|error| {
        let bare = || error.downcast_ref::<Error>().cloned().map(Failure::Query);
        error.downcast_ref::<Failure>().cloned().or_else(bare)
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::error::ArrowError;

    use super::*;

    #[test]
    fn a_failure_survives_every_wrapper() {
        let arrow = ArrowError::from(raise(Failure::Cancelled).context("while joining"));
        let shared = DataFusionError::Shared(Arc::new(arrow.into()));
        assert_eq!(find(&shared), Some(Failure::Cancelled));
    }

    #[test]
    fn a_bare_error_fails_the_query() {
        let error = Error::internal("oops");
        let raised = DataFusionError::External(Box::new(error.clone()));
        assert_eq!(find(&raised), Some(Failure::Query(error)));
    }

    #[test]
    fn other_errors_hold_none() {
        assert_eq!(find(&DataFusionError::Execution("oops".into())), None);
    }
}
