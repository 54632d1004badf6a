//! Finds files by their positions and by their bounds.

use std::ops::Range;
use std::sync::Arc;

use pivotwell_protocol::{FieldId, Span};

use super::{FileTree, Node, Summary};
use crate::bounds::Overlap;
use crate::{FileEntry, Positions, Wanted, merge_spans};

/// Some consecutive rows of one file.
#[derive(Clone, Debug)]
pub struct FilePiece<'a> {
    pub entry: &'a Arc<FileEntry>,
    /// Of the file's first row.
    pub file_position: u64,
    pub positions: Range<u64>,
}

impl<'a> FilePiece<'a> {
    /// Its positions in each section, with spans that hold their values of the column, but NULL and NaN.
    pub fn spans_by_section(
        &self,
        field: FieldId,
    ) -> impl Iterator<Item = (Range<u64>, Vec<Span>)> + use<'a> {
        let (shape, first) = (&self.entry.record.shape, self.file_position);
        let Range { start, end } = self.positions;
        shape.sections_in(start - first..end - first).map(move |it| {
            (
                start.max(first + it.rows.start)..end.min(first + it.rows.end),
                shape.spans_in(&it, field),
            )
        })
    }
}

impl Node {
    /// The positions of each entry or child, given that the node begins at `start`.
    fn places(&self, start: u64) -> impl Iterator<Item = Range<u64>> {
        let starts = [&0].into_iter().chain(&self.ends);
        starts.zip(&self.ends).map(move |(first, end)| start + first..start + end)
    }

    fn children_from(&self, start: u64) -> impl Iterator<Item = (Range<u64>, &Arc<Node>)> {
        self.places(start).zip(&self.children)
    }

    fn entries_from(&self, start: u64) -> impl Iterator<Item = (Range<u64>, &Arc<FileEntry>)> {
        self.places(start).zip(&self.entries)
    }

    /// The entry or child that has the node's row number `row`, and how many rows come before it.
    fn member_at(&self, row: u64) -> (usize, u64) {
        let member = self.ends.partition_point(|&end| end <= row);
        (member, member.checked_sub(1).map_or(0, |before| self.ends[before]))
    }
}

impl FileTree {
    /// The positions of all its rows.
    pub fn positions(&self) -> Range<u64> {
        0..self.summary().rows.0
    }

    /// In the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<FileEntry>> {
        self.walk(|_| true)
    }

    /// Divides `ranges` of positions where files end.
    pub fn pieces(
        &self,
        mut ranges: impl Iterator<Item = Range<u64>>,
    ) -> impl Iterator<Item = FilePiece<'_>> {
        let (mut range, mut start, mut node) = (0..0, 0, &self.0);
        std::iter::from_fn(move || {
            while range.is_empty() {
                range = ranges.next()?;
            }
            // The next file is usually in the same leaf as the last.
            if !(start..start + node.summary.rows.0).contains(&range.start) {
                (start, node) = (0, &self.0);
            }
            while node.height > 0 {
                let (child, before) = node.member_at(range.start - start);
                (start, node) = (start + before, node.children.get(child)?);
            }
            let (entry, before) = node.member_at(range.start - start);
            let positions = range.start..range.end.min(start + node.ends.get(entry)?);
            range.start = positions.end;
            Some(FilePiece {
                entry: &node.entries[entry],
                file_position: start + before,
                positions,
            })
        })
    }

    /// Each value of the column at these `positions`, but NULL and NaN, lies in one of the spans. They
    /// are in ascending order, and no two touch.
    pub fn spans_of(&self, field: FieldId, positions: &Positions) -> Vec<Span> {
        let sections = self.pieces(positions.ranges()).flat_map(|it| it.spans_by_section(field));
        merge_spans(sections.flat_map(|(_, spans)| spans))
    }

    /// The positions of the [files of strays](crate::FileRecord::strays_of) that it finds by looking
    /// at no more than `most_nodes`. Those of one write lie together, and so take few.
    pub fn strays(&self, most_nodes: usize) -> Positions {
        let (mut found, mut stack) = (Vec::new(), vec![(self.positions(), &self.0)]);
        for _ in 0..most_nodes {
            let Some((rows, node)) = stack.pop() else { break };
            if node.summary.stray_files == node.summary.files {
                found.push(rows);
            } else if node.summary.stray_files > 0 {
                let entries = node.entries_from(rows.start);
                found.extend(entries.filter_map(|(rows, it)| it.record.strays_of.map(|_| rows)));
                stack.extend(
                    node.children_from(rows.start).filter(|it| it.1.summary.stray_files > 0),
                );
            }
        }
        found.into_iter().collect()
    }

    /// The files that were added in revision `since` or later, and may have a wanted row.
    pub fn matching(&self, wanted: &Wanted, since: u64) -> impl Iterator<Item = &Arc<FileEntry>> {
        let leaves = self.walk(move |it| it.last_added >= since && wanted.may_match(&it.bounds));
        leaves.filter(move |it| {
            it.added >= since && it.rows().0 > 0 && wanted.may_match(it.record.shape.bounds())
        })
    }

    /// The files that were added in revision `since` or later.
    pub fn added_since(&self, since: u64) -> impl Iterator<Item = &Arc<FileEntry>> {
        self.walk(move |it| it.last_added >= since).filter(move |it| it.added >= since)
    }

    pub fn with_deletions(&self) -> impl Iterator<Item = &Arc<FileEntry>> {
        self.walk(|it| it.files_with_deletions > 0).filter(|it| it.deleted.is_some())
    }

    /// The entries of the leaves that are reached through nodes which it `enters`, in order.
    fn walk(&self, enters: impl Fn(&Summary) -> bool) -> impl Iterator<Item = &Arc<FileEntry>> {
        let mut stack = vec![&self.0];
        let nodes = std::iter::from_fn(move || {
            let node = stack.pop()?;
            stack.extend(node.children.iter().rev().filter(|child| enters(&child.summary)));
            Some(&node.entries)
        });
        nodes.flatten()
    }

    /// Those of the positions `within` that bounds do not rule out.
    ///
    /// It goes down one level at a time, and stops above a level that would take more than
    /// `most_tests` tests of bounds. What is undecided then is kept.
    pub fn sift(&self, within: &Positions, wanted: &Wanted, most_tests: usize) -> Positions {
        let mut kept = Vec::new();
        let mut level = vec![(self.positions(), &self.0)];
        while !level.is_empty() {
            level.retain(|(rows, node)| {
                let bounds = &node.summary.bounds.0;
                let overlap = within.within(rows.clone()).next().map(|_| wanted.overlap(bounds));
                kept.extend((overlap == Some(Overlap::Full)).then(|| rows.clone()));
                overlap == Some(Overlap::Partial)
            });
            let members = level.iter().map(|(_, node)| node.children.len() + node.entries.len());
            if members.sum::<usize>() > most_tests {
                kept.extend(level.into_iter().map(|(rows, _)| rows));
                break;
            }
            for (rows, entry) in level.iter().flat_map(|(rows, node)| node.entries_from(rows.start))
            {
                let matching = entry.record.shape.matching_rows(wanted);
                kept.extend(matching.map(|it| rows.start + it.start..rows.start + it.end));
            }
            level = level.iter().flat_map(|(rows, node)| node.children_from(rows.start)).collect();
        }
        Positions::from_iter(kept).ranges().flat_map(|rows| within.within(rows)).collect()
    }
}
