//! What travels on the control stream: orders and reports, but a long manifest only as its checksum.
//!
//! The worker's end fetches that manifest before it yields the next order, so neither the scheduler nor the
//! worker can tell the difference.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use pivotwell_protocol::{Order, QueryId, Report, Result, Route};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::flight::{Client, Offer, OfferedManifests};

/// A manifest is sent whole until the copies have listed so many outputs, which is about 400 kB.
const OUTPUTS_SENT_WHOLE: usize = 50_000;

#[derive(Serialize, Deserialize)]
pub(super) enum Down {
    Order(Order),
    Seal { query: QueryId, checksum: Bytes, route: Route },
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every message is a report")]
pub(super) enum Up {
    Report(Report),
    /// The answer to the oldest unanswered [`Down::Seal`].
    ManifestFetched,
}

/// The coordinator's end. It keeps each manifest on offer until its worker has it.
#[derive(Clone)]
pub(super) struct Unfetched {
    all: OfferedManifests,
    own: Arc<Mutex<VecDeque<Arc<Offer>>>>,
}

impl Unfetched {
    pub fn new(all: OfferedManifests) -> Self {
        Self { all, own: Arc::default() }
    }

    pub fn send(&self, order: Order) -> Down {
        if let Order::Seal { query, manifest, route } = &order
            && route
                .first()
                .is_some_and(|own| own.place * manifest.outputs.len() > OUTPUTS_SENT_WHOLE)
            && let Some(offer) = self.all.offer(manifest)
        {
            let checksum = offer.checksum();
            self.own.lock().push_back(offer);
            return Down::Seal { query: *query, checksum, route: route.clone() };
        }
        Down::Order(order)
    }

    pub fn receive(&self, up: Up) -> Option<Report> {
        let Up::Report(report) = up else {
            self.own.lock().pop_front();
            return None;
        };
        Some(report)
    }
}

/// The worker's end.
#[derive(Clone)]
pub(super) struct Opener {
    coordinator: Arc<str>,
    peers: Client,
    receipts: mpsc::UnboundedSender<Up>,
}

/// All that a worker sends, which ends with its `reports`, and what opens the messages that it gets.
pub(super) fn of_worker<R: Stream<Item = Report>>(
    coordinator: &str,
    peers: Client,
    reports: R,
) -> (impl Stream<Item = Up> + use<R>, Opener) {
    let (receipts, sent) = mpsc::unbounded_channel();
    let reports = reports.map(|report| Some(Up::Report(report))).chain(stream::iter([None]));
    let all = stream::select(reports, UnboundedReceiverStream::new(sent).map(Some));
    (all.scan((), |(), up| ready(up)), Opener { coordinator: coordinator.into(), peers, receipts })
}

impl Opener {
    pub async fn open(self, down: Down) -> Result<Order> {
        match down {
            Down::Order(order) => Ok(order),
            Down::Seal { query, checksum, route } => {
                let manifest = self.peers.manifest(&self.coordinator, checksum, &route).await?;
                let _ = self.receipts.send(Up::ManifestFetched);
                Ok(Order::Seal { query, manifest, route })
            }
        }
    }
}
