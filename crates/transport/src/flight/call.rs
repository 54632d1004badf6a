//! One call to a holder, over whichever ways it takes to get all of its reply.
//!
//! If a way fails, the same request is sent over another. The frames that the caller already has are
//! left out, once their checksums have shown that the second reply begins as the first did. So the
//! caller sees one reply, which it verifies as if it had come directly.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pivotwell_exchange::Frame;

use super::client::{Client, Hop, OnSilence, Trouble};
use super::detours::Way;
use super::{QueryTraffic, Wanted};

const MOST_TRIES: u32 = 6;

/// Why a call has no whole reply.
#[derive(Debug, derive_more::Display)]
pub(super) enum NoReply {
    /// The holder refuses, or no node that was asked can reach it.
    Holder(String),
    #[display("this worker reaches no other node: {_0}")]
    Isolated(String),
    /// Nobody is at fault, and another call may do better.
    Interrupted(String),
}

pub(super) struct Call {
    client: Client,
    holder: String,
    ticket: Bytes,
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
    traffic: Option<Arc<QueryTraffic>>,
}

/// The first frames of a reply. Each frame's note ends with its checksum.
#[derive(Clone, Default)]
struct Prefix {
    frames: u64,
    notes: DefaultHasher,
}

impl Call {
    pub fn frames(
        client: Client,
        holder: &str,
        ticket: Bytes,
        traffic: Option<Arc<QueryTraffic>>,
    ) -> BoxStream<'static, Result<Frame, NoReply>> {
        traffic.iter().for_each(|traffic| traffic.note_peer(holder));
        let (via, holder) = (client.detour_to(holder), holder.to_owned());
        let (hop, delivered, tries, direct_failures, avoid) = Default::default();
        let call = Self {
            client,
            holder,
            ticket,
            via,
            hop,
            delivered,
            tries,
            direct_failures,
            avoid,
            traffic,
        };
        stream::try_unfold(call, async |mut call| Ok(call.next().await?.map(|it| (it, call))))
            .boxed()
    }

    async fn next(&mut self) -> Result<Option<Frame>, NoReply> {
        loop {
            match self.next_on_this_way().await {
                Ok(frame) => return Ok(frame),
                Err(trouble) => {
                    self.hop = None;
                    self.via = self.another_way(trouble).await?;
                }
            }
        }
    }

    async fn next_on_this_way(&mut self) -> Result<Option<Frame>, Trouble> {
        let (hop, arrived) = match &mut self.hop {
            Some(open) => open,
            None => {
                let hop = match &self.via {
                    None => {
                        let on_silence = match self.traffic {
                            Some(_) => OnSilence::DetourOrWait,
                            None => OnSilence::Detour,
                        };
                        Hop::open(&self.client, &self.holder, self.ticket.clone(), on_silence)
                            .await?
                    }
                    Some(via) => {
                        self.traffic.iter().for_each(|traffic| traffic.note_detour());
                        let (to, ticket) = (self.holder.clone(), self.ticket.clone());
                        let ticket = Wanted::Forward { to, ticket }.encode();
                        Hop::open(&self.client, via, ticket, OnSilence::Fail).await?
                    }
                };
                self.hop.insert((hop, Prefix::default()))
            }
        };
        while let Some(frame) = hop.next_frame().await? {
            self.traffic.iter().for_each(|traffic| traffic.note_received(frame.stored_bytes()));
            arrived.frames += 1;
            arrived.notes.write(&frame.note);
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
