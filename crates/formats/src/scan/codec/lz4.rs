//! Decompresses a block of LZ4.
//!
//! `lz4_flex` copies a match that overlaps itself one byte at a time, and every run of equal texts is
//! such a match. Here all copies move whole vectors, and the next one overwrites the excess.

use std::ptr::copy;

const VECTOR: usize = 32;
/// A count of this size goes on in further bytes.
const LONG: usize = 15;
const SHORTEST_MATCH: usize = 4;

/// `head`, and after it what `input` holds, unless that is not `length` bytes.
pub fn decompress(head: &[u8], input: &[u8], length: usize) -> Option<Vec<u8>> {
    let mut page = Vec::with_capacity(head.len() + length + VECTOR);
    page.extend_from_slice(head);
    let (output, mut read, mut written) =
        (page.spare_capacity_mut().as_mut_ptr().cast::<u8>(), 0, 0);
    loop {
        let token = usize::from(*input.get(read)?);
        read += 1;
        let literals = count(token >> 4, input, &mut read)?;
        let rest = &input[read..];
        if literals > rest.len() || literals > length - written {
            return None;
        }
        // SAFETY: the literals fit both buffers, and the output has room for a vector after any byte.
        unsafe {
            match literals <= VECTOR && rest.len() >= VECTOR {
                true => copy(rest.as_ptr(), output.add(written), VECTOR),
                false => copy(rest.as_ptr(), output.add(written), literals),
            }
        }
        (read, written) = (read + literals, written + literals);
        if read == input.len() {
            break;
        }
        let mut distance = usize::from(u16::from_le_bytes(*input[read..].first_chunk()?));
        read += 2;
        let end = written + SHORTEST_MATCH + count(token & LONG, input, &mut read)?;
        if distance == 0 || distance > written || end > length {
            return None;
        }
        while written < end {
            // SAFETY: it begins within what is written, and there is room for a vector after `end`.
            unsafe { copy(output.add(written - distance), output.add(written), VECTOR) };
            written += distance.min(VECTOR);
            // What a short distance repeats is now there twice.
            distance <<= u32::from(distance < VECTOR);
        }
        written = end;
    }
    (written == length).then(|| {
        // SAFETY: all `length` bytes have been written.
        unsafe { page.set_len(head.len() + length) };
        page
    })
}

#[inline(always)]
fn count(first: usize, input: &[u8], read: &mut usize) -> Option<usize> {
    let (mut count, mut goes_on) = (first, first == LONG);
    while goes_on {
        let more = *input.get(*read)?;
        (count, goes_on, *read) = (count + usize::from(more), more == u8::MAX, *read + 1);
    }
    Some(count)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_the_library_on_sound_and_damaged_input() {
        for seed in 0..3000 {
            let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut plain, longest) = (vec![0u8], 1 << random.random_range(2..10));
            while plain.len() < seed as usize * 3 {
                let distance = random.random_range(1..=plain.len().min(1 << (seed % 13)));
                (0..random.random_range(0..longest))
                    .for_each(|_| plain.push(plain[plain.len() - distance]));
                (0..random.random_range(0..longest)).for_each(|_| plain.push(random.random()));
            }
            let mut packed = lz4_flex::block::compress(&plain);
            assert_eq!(decompress(&[7], &packed, plain.len()), Some([&[7], &plain[..]].concat()));
            assert_eq!(decompress(&[], &packed, plain.len() + 1), None);
            assert_eq!(decompress(&[], &packed, plain.len() - 1), None);
            assert_eq!(decompress(&[], &packed[..packed.len() - 1], plain.len()), None);
            for _ in 0..4 {
                let at = random.random_range(0..packed.len());
                packed[at] = random.random();
                if let Some(own) = decompress(&[], &packed, plain.len()) {
                    assert_eq!(lz4_flex::block::decompress(&packed, plain.len()).ok(), Some(own));
                }
            }
        }
    }
}
