//! Makes Arrow's views of the strings in plain pages, where each comes after its length.

use arrow::array::{MAX_INLINE_VIEW_LEN, make_view};
use arrow::buffer::Buffer;
use parquet::errors::ParquetError;
use pivotwell_runtime::bits::set_offsets;
use pivotwell_runtime::views::{measure, view_of};

use super::values::Picks;
use super::{Result, damaged};

const LONGEST_INLINE: usize = MAX_INLINE_VIEW_LEN as usize;
/// Scattered strings are copied out of their page if they are less than one in so many of its bytes.
/// A batch would otherwise keep many pages in memory for a few strings of each.
const COPY_BELOW_ONE_IN: usize = 4;
/// A larger page lasts for several batches, and the scan has reserved it whole.
const LARGE_PAGE_BYTES: usize = 1 << 20;

/// What the views of one batch point into.
#[derive(Default)]
pub(super) struct TextBuffers(Vec<Buffer>);

impl TextBuffers {
    /// Fills `views`, and moves `position` past the last of the `picks`.
    pub fn read(
        &mut self,
        page: &Buffer,
        position: &mut usize,
        picks: Picks<'_>,
        checks_utf8: bool,
        views: &mut [u128],
    ) -> Result<()> {
        let (bytes, index, start) = (page.as_slice(), self.0.len() as u32, *position);
        let masked;
        let (skip, offsets) = match picks {
            Picks::Run { skip, .. } => (skip, None),
            Picks::Offsets(offsets) => (0, Some(offsets)),
            Picks::Mask(mask, _) => {
                masked = set_offsets(mask);
                (0, Some(&masked[..]))
            }
        };
        let mut at = start;
        match (offsets, even_spacing(&bytes[at..], picks.passed())) {
            (_, Some(spacing)) => {
                for (view, number) in views.iter_mut().zip(0..) {
                    let value = offsets.map_or(skip + number, |offsets| offsets[number] as usize);
                    *view = view_at(bytes, start + value * spacing, index)?.0;
                }
                at += picks.passed() * spacing;
            }
            (None, None) => {
                at = (0..skip).try_fold(at, |at, _| end_of_value(bytes, at))?;
                for view in views.iter_mut() {
                    (*view, at) = view_at(bytes, at, index)?;
                }
            }
            (Some(offsets), None) => {
                let mut passed = 0;
                for (view, &offset) in views.iter_mut().zip(offsets) {
                    at = (passed..offset).try_fold(at, |at, _| end_of_value(bytes, at))?;
                    ((*view, at), passed) = (view_at(bytes, at, index)?, offset + 1);
                }
                at = (passed as usize..picks.passed())
                    .try_fold(at, |at, _| end_of_value(bytes, at))?;
            }
        }
        *position = at;
        if checks_utf8 && !bytes[start..at].is_ascii() {
            views.iter().try_for_each(|&view| check_utf8(view, bytes))?;
        }
        let long_bytes = measure(views).0;
        let is_scattered = offsets.is_some();
        if long_bytes > 0 {
            self.0.push(
                match is_scattered
                    && long_bytes * COPY_BELOW_ONE_IN < bytes.len().min(LARGE_PAGE_BYTES)
                {
                    true => copy_out(views, bytes, long_bytes),
                    false => page.clone(),
                },
            );
        }
        Ok(())
    }

    pub fn finish(self) -> Vec<Buffer> {
        self.0
    }
}

#[inline(always)]
fn length(view: u128) -> usize {
    view as u32 as usize
}

/// How far apart the first `count` of `values` are, if all are equally long, as most keys are. No
/// value's place then waits for the length of the one before it.
fn even_spacing(values: &[u8], count: usize) -> Option<usize> {
    let length = values.first_chunk::<4>()?;
    let spacing = 4 + u32::from_le_bytes(*length) as usize;
    let mut all = values.get(..count.checked_mul(spacing)?)?.chunks_exact(spacing);
    all.all(|value| value.first_chunk() == Some(length)).then_some(spacing)
}

/// The bytes of a string that is too long to be inside its view.
fn long_value(view: u128, page: &[u8]) -> &[u8] {
    &page[(view >> 96) as usize..][..length(view)]
}

#[inline(always)]
fn end_of_value(page: &[u8], at: usize) -> Result<usize> {
    let length = page.get(at..).and_then(<[u8]>::first_chunk).ok_or_else(damaged)?;
    let end = at + 4 + u32::from_le_bytes(*length) as usize;
    if end > page.len() { Err(damaged()) } else { Ok(end) }
}

/// The view of the string whose length is at `at`, and where the string ends.
#[inline(always)]
fn view_at(page: &[u8], at: usize, buffer: u32) -> Result<(u128, usize)> {
    let (end, offset) = (end_of_value(page, at)?, at as u32 + 4);
    // A view begins with the length and the first bytes, just as the page has them.
    let Some(head) = page[at..].first_chunk().map(|&it| u128::from_le_bytes(it)) else {
        return Ok((make_view(&page[at + 4..end], buffer, offset), end));
    };
    Ok((view_of(head, buffer, offset), end))
}

fn check_utf8(view: u128, page: &[u8]) -> Result<()> {
    let inline = view.to_le_bytes();
    let value = inline[4..].get(..length(view)).unwrap_or_else(|| long_value(view, page));
    match simdutf8::basic::from_utf8(value) {
        Ok(_) => Ok(()),
        Err(_) => Err(ParquetError::General("a string is not UTF-8".into())),
    }
}

/// Points the long `views` into a new buffer, which has only their `bytes`.
fn copy_out(views: &mut [u128], page: &[u8], bytes: usize) -> Buffer {
    let mut copied = Vec::with_capacity(bytes);
    for view in views.iter_mut().filter(|view| length(**view) > LONGEST_INLINE) {
        let offset = copied.len() as u128;
        copied.extend_from_slice(long_value(*view, page));
        *view = *view << 32 >> 32 | offset << 96;
    }
    copied.into()
}
