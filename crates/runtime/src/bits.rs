//! Turns a test of each value into a bitmap.

use arrow::buffer::BooleanBuffer;

/// It works a byte at a time, so that every shift is a constant and no index is checked.
#[inline(always)]
pub fn where_true<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> BooleanBuffer {
    let byte = |values: &[T]| values.iter().rfold(0, |byte, &it| 2 * byte + u8::from(test(it)));
    let (eights, rest) = values.as_chunks::<8>();
    let mut bytes = Vec::with_capacity(eights.len() + 1);
    bytes.extend(eights.iter().map(|eight| byte(eight)));
    bytes.push(byte(rest));
    BooleanBuffer::new(bytes.into(), 0, values.len())
}
