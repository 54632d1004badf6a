//! Moves waiting slices between their holders, so that all holders end together.
//!
//! The holder that would end last gives a slice to another that has a copy. If that one would then be
//! late itself, it makes room by passing one of its own on, and so on along a chain. So the work of a
//! slow or lost worker spreads round the ring, and no byte crosses the network.

use std::collections::BinaryHeap;

use super::Locality;
use super::progress::Outlook;

/// A chain must bring its first holder's end forward by this share. Less is chance.
const LEAST_GAIN: f64 = 0.02;
/// A search for one chain asks at most so many holders, each about its last so many slices.
const HOLDERS_A_SEARCH: usize = 32;
const SLICES_A_HOLDER: usize = 12;
/// All searches of one call together ask so many holders for each that there is, and so many more.
const EFFORT_A_HOLDER: usize = 8;
const LEAST_EFFORT: usize = 64;

/// A holder that a search has reached, and the slice that it would be given by an earlier link.
#[derive(Clone, Copy)]
struct Link {
    holder: usize,
    given: Option<(usize, usize)>,
}

impl Locality {
    /// There is one of the `outlooks` for each holder, and it is `None` if that one gets no tasks.
    pub fn balance(&mut self, outlooks: &[Option<Outlook>]) {
        let key = |end: f64| end.to_bits();
        let owners = (0..self.holders.len()).filter(|&it| !self.holders[it].owned.is_empty());
        let mut latest: BinaryHeap<_> =
            owners.map(|it| (key(self.end_of(it, outlooks[it])), it)).collect();
        self.find_level(outlooks);
        let mut effort = LEAST_EFFORT + EFFORT_A_HOLDER * self.holders.len();
        let (mut links, mut stuck) = (Vec::new(), Vec::new());
        while effort > 0
            && let Some((known, holder)) = latest.pop()
        {
            let end = self.end_of(holder, outlooks[holder]);
            if key(end) != known {
                latest
                    .extend((!self.holders[holder].owned.is_empty()).then_some((key(end), holder)));
            } else if end <= self.level {
                latest.push((known, holder));
                break;
            } else if let Some(taker) = self.shift_along_a_chain(holder, outlooks, &mut links) {
                latest.extend([holder, taker].map(|it| (key(self.end_of(it, outlooks[it])), it)));
            } else {
                stuck.push(holder);
            }
            effort = effort.saturating_sub(std::mem::take(&mut links).len());
        }
        let rest = latest.into_sorted_vec().into_iter().rev().map(|it| it.1);
        self.latest = stuck.into_iter().chain(rest).collect();
    }

    /// In how many seconds `holder` would end all the slices that it owns.
    pub(super) fn end_of(&self, holder: usize, outlook: Option<Outlook>) -> f64 {
        let own = &self.holders[holder];
        let last = own.owned.last().map_or(0.0, |&slice| self.slices[slice].weight);
        outlook.map_or(f64::INFINITY, |it| it.end(own.owned_weight, last))
    }

    fn find_level(&mut self, outlooks: &[Option<Outlook>]) {
        let usable = || outlooks.iter().flatten();
        let running: f64 = usable().map(|it| it.end(0.0, 0.0) * it.speed()).sum();
        let waiting: f64 = self.holders.iter().map(|it| it.owned_weight).sum();
        self.speed = usable().map(Outlook::speed).sum::<f64>().max(f64::MIN_POSITIVE);
        self.level = (running + waiting) / self.speed;
    }

    /// Relieves `first` of a slice by the shortest chain that ends sooner than it would have. Returns the
    /// holder at the other end. `links` is left with all the holders that were asked.
    fn shift_along_a_chain(
        &mut self,
        first: usize,
        outlooks: &[Option<Outlook>],
        links: &mut Vec<Link>,
    ) -> Option<usize> {
        let limit = self.end_of(first, outlooks[first]) * (1.0 - LEAST_GAIN);
        let end_with = |holder: usize, more: f64, last: f64| {
            Some(outlooks[holder]?.end(self.holders[holder].owned_weight + more, last))
        };
        links.push(Link { holder: first, given: None });
        let mut best: Option<(f64, Link)> = None;
        for at in 0..HOLDERS_A_SEARCH {
            let Link { holder, given } = *links.get(at)?;
            let received = given.map(|(slice, _)| self.slices[slice].weight);
            for &slice in self.holders[holder].owned.iter().rev().take(SLICES_A_HOLDER) {
                let weight = self.slices[slice].weight;
                if received.is_some_and(|it| end_with(holder, it - weight, it) >= Some(limit)) {
                    continue;
                }
                for &other in self.slices[slice].holders.iter().filter(|&&it| it != holder) {
                    let Some(end) = end_with(other, weight, weight) else { continue };
                    let link = Link { holder: other, given: Some((slice, at)) };
                    if links.iter().any(|it| it.holder == other) {
                        continue;
                    } else if end >= limit {
                        links.push(link);
                    } else if best.is_none_or(|it| end < it.0) {
                        best = Some((end, link));
                    }
                }
            }
            if best.is_some() {
                break;
            }
        }
        let last = best?.1;
        for link in std::iter::successors(Some(last), |link| Some(links[link.given?.1])) {
            link.given.inspect(|&(slice, _)| self.set_owner(slice, Some(link.holder)));
        }
        Some(last.holder)
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::DiskId;

    use super::*;

    /// How many slices each holder owns after balancing. Each had six, whose copies lie on the next.
    fn balanced(paces: &[Option<f64>]) -> Vec<usize> {
        let (mut locality, count) = (Locality::default(), paces.len() as u64);
        for disk in (0..count).cycle().take(6 * paces.len()) {
            locality.add_slice([disk, (disk + 1) % count].map(DiskId).into(), 1.0);
        }
        locality.balance(&Vec::from_iter(paces.iter().map(|pace| pace.map(Outlook::idle))));
        locality.holders.iter().map(|holder| holder.owned.len()).collect()
    }

    #[test]
    fn even_holders_keep_their_first_copies() {
        assert_eq!(balanced(&[Some(1.0); 5]), [6; 5]);
    }

    #[test]
    fn the_slices_of_a_lost_holder_spread_beyond_its_one_neighbour() {
        let mut paces = [Some(1.0); 7];
        paces[2] = None;
        assert_eq!(balanced(&paces), [7, 7, 0, 7, 7, 7, 7]);
    }

    #[test]
    fn a_slow_holder_keeps_what_it_can_end_in_time() {
        assert_eq!(balanced(&[3.5, 1.0, 1.0, 1.0, 1.0].map(Some)), [2, 7, 7, 7, 7]);
    }
}
