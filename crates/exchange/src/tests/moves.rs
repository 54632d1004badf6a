//! A running reader turns to the new holder of an output, and takes no output from two attempts.

use std::task::Poll;
use std::time::Duration;

use futures::executor::{block_on, block_on_stream};
use pivotwell_protocol::{Move, NOWHERE};

use super::*;
use crate::Sources;

/// Holder 1 stops for good after so many frames of each reply.
struct Stalling(Arc<Network>, usize);

impl Remote for Stalling {
    fn fetch(&self, request: &Request, _: Route) -> BoxStream<'static, Result<Frame, Failure>> {
        let frames = if request.holder == "1" { self.1 } else { usize::MAX };
        self.0.fetch(request, Route::new()).take(frames).chain(stream::pending()).boxed()
    }
}

/// Worker 1 holds outputs of these sizes, and worker `to` has the same rows in the opposite order.
fn with_second_sources(sizes: &[i64], to: usize) -> (Cluster, Vec<Move>) {
    let mut cluster = Cluster::new(3, IN_MEMORY);
    let ids = |n: usize| sizes[..n].iter().sum()..sizes[..=n].iter().sum::<i64>();
    (0..sizes.len()).for_each(|n| _ = cluster.write(1, &hashed_by(1), &shipments(ids(n))));
    (0..sizes.len()).for_each(|n| _ = cluster.write(to, &hashed_by(1), &shipments(ids(n).rev())));
    let seconds = cluster.manifest.outputs.split_off(sizes.len());
    let moves = cluster.manifest.outputs.iter().zip(seconds).map(|(first, second)| Move {
        exchange: EXCHANGE,
        from: first.attempt,
        to: second.attempt,
        holder: to.to_string(),
        rows: second.rows,
    });
    let moves = moves.collect();
    (cluster, moves)
}

fn begin(cluster: &Cluster, sources: &Arc<Sources>, frames: usize) -> SendableRecordBatchStream {
    let remote = Arc::new(Stalling(cluster.network.clone(), frames));
    let reader = ExchangeReader::new(cluster.store(0).clone(), "0", remote);
    let outputs = 0..cluster.manifest.outputs.len() as u32;
    let blocks = [Blocks { exchange: EXCHANGE, outputs, selection: ALL }];
    let (schema, manifests) =
        (shipments(0..0).schema(), |_| Some(Arc::new(cluster.manifest.clone())));
    let reader = reader.following(sources.clone(), None);
    reader.read(QUERY, &blocks, schema, manifests, Arc::default()).unwrap().stream()
}

#[test]
fn each_row_comes_once_whenever_the_outputs_move() {
    for (sizes, to) in
        [(&[900; 60][..], 2), (&[20_000, 3, 15_000, 700, 16_000], 2), (&[9000; 6], 0)]
    {
        for moved_at in 0..6 {
            let ((cluster, moves), sources) = (with_second_sources(sizes, to), Arc::default());
            let mut read = Vec::new();
            for (number, batch) in
                block_on_stream(begin(&cluster, &sources, usize::MAX)).enumerate()
            {
                read.extend(ids(&batch.unwrap()));
                if number == moved_at {
                    sources.add_moves(moves.clone());
                }
            }
            assert!(sorted(read) == all(0..sizes.iter().sum()), "{sizes:?} at {moved_at}");
            if moved_at == 0 && to == 2 {
                assert_eq!(cluster.network.requests.lock().last().unwrap().holder, "2");
            }
        }
    }
}

/// Reads until the holder is reported to stall after `frames`, and then moves all of its outputs.
fn read_past_a_stall(sizes: &[i64], frames: usize) -> Result<Vec<i64>, Failure> {
    let ((cluster, mut moves), sources) = (with_second_sources(sizes, 2), Arc::default());
    let (mut stream, mut read) = (begin(&cluster, &sources, frames), Vec::new());
    loop {
        match block_on(async { futures::poll!(stream.next()) }) {
            Poll::Ready(None) => return Ok(sorted(read)),
            Poll::Ready(Some(batch)) => read.extend(ids(&batch.map_err(|it| find(&it).unwrap())?)),
            Poll::Pending if sources.stalled_readers().iter().any(|it| it.holder == "1") => {
                sources.add_moves(std::mem::take(&mut moves));
            }
            Poll::Pending => std::thread::sleep(Duration::from_millis(20)),
        }
    }
}

#[test]
fn a_stalled_reader_keeps_the_outputs_that_it_has_whole() {
    for frames in [0, 1, 2] {
        assert!(read_past_a_stall(&[900; 100], frames) == Ok(all(0..90_000)), "{frames}");
    }
}

#[test]
fn a_reader_that_stalls_in_the_middle_of_an_output_fails_rather_than_mix_two_attempts() {
    assert_eq!(read_past_a_stall(&[90_000], 2).map(|it| it.len()), Err(Failure::InputMoved));
}

/// All outputs of holder 1 are lost once it has sent so many `frames`, and are made again if `again`.
fn read_past_a_loss(sizes: &[i64], frames: usize, again: bool) -> Result<Vec<i64>, Failure> {
    let ((cluster, mut moves), sources) = (with_second_sources(sizes, 2), Arc::default());
    let (mut stream, mut read) = (begin(&cluster, &sources, frames), Vec::new());
    let lost = moves.iter().map(|it| Move { to: it.from, holder: NOWHERE.into(), ..it.clone() });
    let mut lost = Vec::from_iter(lost);
    loop {
        match block_on(async { futures::poll!(stream.next()) }) {
            Poll::Ready(None) => return Ok(sorted(read)),
            Poll::Ready(Some(batch)) => read.extend(ids(&batch.map_err(|it| find(&it).unwrap())?)),
            Poll::Pending if !lost.is_empty() => sources.add_moves(std::mem::take(&mut lost)),
            Poll::Pending
                if again && sources.stalled_readers().iter().any(|it| it.holder == NOWHERE) =>
            {
                sources.add_moves(std::mem::take(&mut moves));
            }
            Poll::Pending => std::thread::sleep(Duration::from_millis(20)),
        }
    }
}

#[test]
fn a_reader_waits_for_lost_outputs_and_keeps_those_that_it_has_whole() {
    for frames in [0, 1, 2] {
        assert!(read_past_a_loss(&[900; 100], frames, true) == Ok(all(0..90_000)), "{frames}");
    }
}

#[test]
fn a_reader_never_ends_without_a_lost_output_or_with_parts_of_two() {
    for (sizes, again) in [(&[900; 100][..], false), (&[90_000], true)] {
        let read = read_past_a_loss(sizes, 2, again);
        assert_eq!(read.map(|it| it.len()), Err(Failure::InputMoved));
    }
}
