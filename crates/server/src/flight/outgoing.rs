//! Counts a call against its connection until the socket has taken all of its reply.
//!
//! HTTP/2 takes a reply's last message whole, and keeps its stream open for as long as the client
//! leaves that unread. So the reply's bytes hold the permit, and not only its body.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::{Body as HttpBody, Frame};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;
use tonic::body::Body;

/// Takes one of the `most` places that a connection has for `what` it does.
pub fn permit(places: &Arc<Semaphore>, most: u32, what: &str) -> Result<Arc<OwnedSemaphorePermit>> {
    places.clone().try_acquire_owned().map(Arc::new).map_err(|_| {
        let message = format!("a connection has at most {most} {what} at once");
        Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message)
            .with_hint("Finish or close the others, or use another connection.")
    })
}

pub struct Permitted<T>(pub T, pub Arc<OwnedSemaphorePermit>);

impl AsRef<[u8]> for Permitted<Bytes> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl HttpBody for Permitted<Body> {
    type Data = Bytes;
    type Error = Status;

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Self(body, permit) = self.get_mut();
        let permitted = |bytes| Bytes::from_owner(Permitted(bytes, permit.clone()));
        Pin::new(body).poll_frame(context).map_ok(|frame| frame.map_data(permitted))
    }
}
