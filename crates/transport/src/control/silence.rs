//! When a worker gives up its stream to a coordinator that says nothing.
//!
//! The end of a stream discards outputs, of which some cannot be computed again. That gains nothing
//! while no coordinator answers, and the silent one may only be paused. So the stream is kept until
//! another coordinator needs the worker, or this one answers on a new connection and not on the old.

use std::time::Duration;

use pivotwell_protocol::{Error, SqlState};
use tokio::time::{sleep, timeout};
use tonic::body::Body;
use tonic::codegen::http;
use tonic::transport::Channel;
use tower::ServiceExt;

use crate::socket::{self, PING_INTERVAL, PING_TIMEOUT};

const BETWEEN_PROBES: Duration = Duration::from_millis(250);
/// Each probe stays in a paused coordinator's backlog, so they are few.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A coordinator that wakes has a backlog of reports to read before it comes to the ping.
const FOR_THE_OLD_CONNECTION: Duration = Duration::from_secs(5);

/// Returns once the stream on `channel` should end.
pub async fn watch(
    channel: Channel,
    address: String,
    is_needed_elsewhere: impl Fn() -> bool,
) -> Error {
    loop {
        sleep(PING_INTERVAL).await;
        let giving_up = async {
            sleep(PING_TIMEOUT).await;
            until_any_answers(&address, &is_needed_elsewhere).await
        };
        tokio::select! {
            biased;
            _ = answers(channel.clone()) => {}
            () = giving_up => break,
        }
    }
    Error::new(SqlState::CONNECTION_FAILURE, "it has been silent for too long")
}

async fn until_any_answers(address: &str, is_needed_elsewhere: impl Fn() -> bool) {
    while !is_needed_elsewhere() {
        if let Ok(new) = socket::connect(address)
            && timeout(PROBE_TIMEOUT, answers(new)).await == Ok(true)
        {
            return sleep(FOR_THE_OLD_CONNECTION).await;
        }
        sleep(BETWEEN_PROBES).await;
    }
}

/// It calls no service, so the answer is a refusal.
async fn answers(channel: Channel) -> bool {
    channel.oneshot(http::Request::new(Body::empty())).await.is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn p51_a_silent_stream_is_kept_until_some_coordinator_answers() {
        let listener = socket::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        until_any_answers(&address, || true).await;
        let mut waiting = Box::pin(until_any_answers(&address, || false));
        assert!(timeout(FOR_THE_OLD_CONNECTION + BETWEEN_PROBES, &mut waiting).await.is_err());
        tokio::spawn(socket::serve(
            listener,
            crate::flight::forwarding(Default::default()),
            usize::MAX,
        ));
        timeout(PING_TIMEOUT, waiting).await.unwrap();
    }
}
