//! One call to a holder, over whichever ways it takes to get all of its reply.
//!
//! If a way fails, the same request is sent over another. The frames that the caller already has are
//! left out, once their checksums have shown that the second reply begins as the first did. So the
//! caller sees one reply, which it verifies as if it had come directly.
//!
//! A [shared](super::shared) reply has more ways, which come first: this worker's own copy, and then each
//! ancestor on its route.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pivotwell_exchange::Frame;
use pivotwell_protocol::{QueryId, Route, Waypoint};

use super::client::{Client, Hop, Trouble};
use super::detours::Way;
use super::shared::{End, Follower};
use super::{QueryTraffic, Wanted};

const MOST_TRIES: u32 = 6;
/// The pause before a holder that is awaited is called again.
const TIME_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);

/// Why a call has no whole reply.
#[derive(Clone, Debug, derive_more::Display)]
pub(super) enum NoReply {
    /// The holder refuses, or no node that was asked can reach it.
    Holder(String),
    #[display("this worker reaches no other node: {_0}")]
    Isolated(String),
    /// Nobody is at fault, and another call may do better.
    Interrupted(String),
}

pub(super) struct Call {
    pub client: Client,
    holder: String,
    pub ticket: Bytes,
    pub follower: Option<Follower>,
    /// Those that have not failed it yet, the nearest first.
    ancestors: Route,
    /// It asks a coordinator for a manifest, and the link to a coordinator has no detours. Or it reads a
    /// stored file along a route, and its caller will ask again without one.
    has_no_detours: bool,
    /// The node that it goes through.
    via: Option<String>,
    /// The reply that is arriving, and how much of it has.
    hop: Option<(Hop, Prefix)>,
    delivered: Prefix,
    tries: u32,
    direct_failures: u32,
    /// Detours that have failed it, or had no room for it.
    avoid: Vec<String>,
    /// Of a call that reads a query's outputs.
    query: Option<QueryId>,
    traffic: Option<Arc<QueryTraffic>>,
}

/// The first frames of a reply. Each frame's note ends with its checksum.
#[derive(Clone, Default)]
struct Prefix {
    frames: u64,
    notes: DefaultHasher,
}

impl Prefix {
    fn add(&mut self, frame: &Frame) {
        self.frames += 1;
        self.notes.write(&frame.note);
    }
}

impl Call {
    pub fn new(
        client: Client,
        holder: &str,
        ticket: Bytes,
        query: Option<QueryId>,
        route: &[Waypoint],
    ) -> Self {
        let ancestors = route.iter().skip(1).take_while(|it| it.address != holder);
        let mut call = Self {
            ancestors: ancestors.filter(|it| !client.is_doubted(&it.address)).cloned().collect(),
            has_no_detours: query.is_none() && !route.is_empty(),
            via: client.detour_to(holder),
            traffic: query.map(|query| client.traffic.of(query)),
            holder: holder.to_owned(),
            client,
            ticket,
            query,
            follower: None,
            hop: None,
            delivered: Prefix::default(),
            tries: 0,
            direct_failures: 0,
            avoid: Vec::new(),
        };
        let sharing = call.client.shared.as_ref().zip(route.first());
        call.follower = sharing.and_then(|(shared, own)| shared.follow(&call, own.place));
        call
    }

    /// The same call from its beginning, without this worker's own copy.
    pub fn again(&self) -> Self {
        let plain =
            Self::new(self.client.clone(), &self.holder, self.ticket.clone(), self.query, &[]);
        Self { ancestors: self.ancestors.clone(), has_no_detours: self.has_no_detours, ..plain }
    }

    pub fn frames(self) -> BoxStream<'static, Result<Frame, NoReply>> {
        stream::try_unfold(self, async |mut call| Ok(call.next().await?.map(|it| (it, call))))
            .boxed()
    }

    pub async fn next(&mut self) -> Result<Option<Frame>, NoReply> {
        if let Some(follower) = &mut self.follower {
            match follower.next().await {
                Ok(frame) => {
                    self.delivered.add(&frame);
                    return Ok(Some(frame));
                }
                Err(End::Whole) => return Ok(None),
                Err(End::Failed(no_reply)) => return Err(no_reply),
                Err(End::NoRoom) => self.follower = None,
            }
        }
        loop {
            match self.next_on_this_way().await {
                Ok(frame) => return Ok(frame),
                Err(_) if !self.ancestors.is_empty() => {
                    self.hop = None;
                    self.ancestors.remove(0);
                }
                Err(trouble) if self.has_no_detours => {
                    return Err(NoReply::Interrupted(trouble.to_string()));
                }
                Err(trouble) => {
                    self.hop = None;
                    let is_final = matches!(trouble, Trouble::Refused(_) | Trouble::Differs);
                    self.via = match self.another_way(trouble).await {
                        Err(_) if !is_final && self.awaits_holder() => self.begin_round().await,
                        way => way?,
                    };
                }
            }
        }
    }

    /// A stored file has other copies, so only a query's outputs are waited for.
    fn awaits_holder(&self) -> bool {
        self.traffic.is_some() && self.client.is_awaited(&self.holder)
    }

    /// Forgets the ways that have failed, and returns the first one to try again.
    async fn begin_round(&mut self) -> Option<String> {
        (self.tries, self.direct_failures, self.avoid) = Default::default();
        let pause = {
            let _runtime = self.client.sockets.enter();
            tokio::time::sleep(TIME_BETWEEN_ROUNDS)
        };
        pause.await;
        self.client.detour_to(&self.holder)
    }

    async fn open_hop(&mut self) -> Result<Hop, Trouble> {
        let (holder, ticket) = (self.holder.clone(), self.ticket.clone());
        let parent = self.ancestors.first().map(|it| it.address.as_str());
        self.traffic.iter().for_each(|traffic| traffic.note_peer(parent.unwrap_or(&holder)));
        match (parent, &self.via) {
            (Some(parent), _) => {
                let (query, route) = (self.query, self.ancestors.clone());
                let ticket = Wanted::Shared { holder, ticket, query, route }.encode();
                Hop::open_to_ancestor(&self.client, parent, ticket).await
            }
            (None, None) => Hop::open(&self.client, &holder, ticket, !self.has_no_detours).await,
            (None, Some(via)) => {
                self.traffic.iter().for_each(|traffic| traffic.note_detour());
                let ticket = Wanted::Forward { to: holder, ticket }.encode();
                Hop::open(&self.client, via, ticket, false).await
            }
        }
    }

    async fn next_on_this_way(&mut self) -> Result<Option<Frame>, Trouble> {
        let (hop, arrived) = match &mut self.hop {
            Some(open) => open,
            None => {
                let hop = self.open_hop().await?;
                self.hop.insert((hop, Prefix::default()))
            }
        };
        while let Some(frame) = hop.next_frame().await? {
            self.traffic.iter().for_each(|traffic| traffic.note_received(frame.stored_bytes()));
            arrived.add(&frame);
            if arrived.frames > self.delivered.frames {
                self.delivered = arrived.clone();
                return Ok(Some(frame));
            }
            if arrived.frames == self.delivered.frames
                && arrived.notes.finish() != self.delivered.notes.finish()
            {
                return Err(Trouble::Differs);
            }
        }
        if arrived.frames < self.delivered.frames { Err(Trouble::Differs) } else { Ok(None) }
    }

    /// The node to go through next, or none for another direct try.
    async fn another_way(&mut self, trouble: Trouble) -> Result<Option<String>, NoReply> {
        let (client, holder, reason) = (&self.client, &self.holder, trouble.to_string());
        let was_direct = self.via.is_none();
        self.tries += 1;
        self.avoid.extend(self.via.take());
        let since = match trouble {
            Trouble::Refused(_) => return Err(NoReply::Holder(reason)),
            Trouble::Differs => return Err(NoReply::Interrupted(reason)),
            _ if self.tries == MOST_TRIES => return Err(NoReply::Interrupted(reason)),
            Trouble::Overtaken(via) => return Ok(Some(via)),
            Trouble::Silent(_) if !client.knows_others() => return Err(NoReply::Holder(reason)),
            Trouble::Silent(since) if was_direct => Some(since),
            Trouble::Busy => None,
            _ => Some(Instant::now()),
        };
        let way = match since {
            Some(since) => Some(client.find_way(holder, since).await),
            None => None,
        };
        self.direct_failures += u32::from(was_direct);
        match way {
            // An idle connection may have died unnoticed while its holder is well, but only once.
            Some(Way::Direct) if self.direct_failures < 2 => Ok(None),
            Some(Way::None { isolated: true }) => Err(NoReply::Isolated(reason)),
            Some(Way::None { isolated: false }) => Err(NoReply::Holder(reason)),
            Some(Way::Worker(via) | Way::Coordinator(via)) if !self.avoid.contains(&via) => {
                Ok(Some(via))
            }
            _ => match client.search(holder, &self.avoid).await.via() {
                Some(via) => Ok(Some(via.to_owned())),
                None if was_direct => Err(NoReply::Holder(reason)),
                None => Err(NoReply::Interrupted(reason)),
            },
        }
    }
}
