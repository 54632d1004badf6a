//! Long manifests, which workers fetch along their routes.
//!
//! A manifest grows with the cluster, and every worker needs it. Sent to each, it would cost the coordinator
//! the square of the workers. So it is encoded once, and most workers are told only its checksum.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use pivotwell_exchange::Frame;
use pivotwell_protocol::{Error, Manifest, Result, SqlState, Waypoint};

use super::call::Call;
use super::client::{Hop, Trouble};
use super::{Client, Wanted};

/// A coordinator that is silent may only be paused, and giving up loses all that was done for it.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// The manifests that a coordinator's workers may ask it for. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct OfferedManifests(Arc<Mutex<Vec<Weak<Offer>>>>);

/// The manifest can be fetched for as long as this is kept.
pub(crate) struct Offer {
    manifest: Arc<Manifest>,
    frame: Frame,
}

impl Offer {
    pub fn checksum(&self) -> Bytes {
        self.frame.note.clone()
    }
}

impl OfferedManifests {
    pub fn offer(&self, manifest: &Arc<Manifest>) -> Option<Arc<Offer>> {
        let mut offers = self.0.lock();
        offers.retain(|offer| offer.strong_count() > 0);
        let is_same = |offer: &Arc<Offer>| Arc::ptr_eq(&offer.manifest, manifest);
        offers.iter().filter_map(Weak::upgrade).find(is_same).or_else(|| {
            let frame = Frame::of_bytes(0, &(), postcard::to_stdvec(manifest).ok()?.into()).ok()?;
            let offer = Arc::new(Offer { manifest: manifest.clone(), frame });
            offers.push(Arc::downgrade(&offer));
            Some(offer)
        })
    }

    pub(super) fn find(&self, checksum: &Bytes) -> Option<Frame> {
        let offers = self.0.lock();
        let mut frames = offers.iter().filter_map(Weak::upgrade).map(|offer| offer.frame.clone());
        frames.find(|frame| frame.note == checksum)
    }
}

impl Client {
    /// The manifest with this `checksum`, from along the `route` or else from the `coordinator`.
    pub(crate) async fn manifest(
        &self,
        coordinator: &str,
        checksum: Bytes,
        route: &[Waypoint],
    ) -> Result<Arc<Manifest>> {
        let ticket = Wanted::Manifest(checksum.clone()).encode();
        let decode = |frame: Option<Frame>| {
            let frame = frame.filter(|it| it.note == checksum && it.open::<()>(0).is_ok())?;
            postcard::from_bytes(&frame.body).ok()
        };
        let shared = Call::new(self.clone(), coordinator, ticket.clone(), None, route).next().await;
        if let Some(manifest) = shared.ok().and_then(decode) {
            return Ok(manifest);
        }
        let (began, mut has_failed) = (Instant::now(), false);
        loop {
            let direct = async {
                Hop::open(self, coordinator, ticket.clone(), false).await?.next_frame().await
            };
            match direct.await.and_then(|frame| decode(frame).ok_or(Trouble::Differs)) {
                Ok(manifest) => return Ok(manifest),
                Err(Trouble::Silent(_)) if began.elapsed() < LONGEST_WAIT => {}
                // An idle connection may have died unnoticed.
                Err(_) if !has_failed => has_failed = true,
                Err(trouble) => {
                    let message = format!("a manifest could not be fetched: {trouble}");
                    return Err(Error::new(SqlState::CONNECTION_FAILURE, message));
                }
            }
        }
    }
}
